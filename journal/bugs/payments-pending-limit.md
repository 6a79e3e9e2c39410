# Payments: a dead shard blocked the credits of healthy ones

**Found by** a model tester, by reading the code.

**How it showed.** With 1,000 transfers pending to a dead shard, a later pending transfer to a healthy shard was never credited.

**Cause.** `ListPendingTransfers` always returned the 1,000 lowest keys.

**Fix.** The limit applies to each destination shard. It is 1,000, and less above 50 shards, so that the list fits in a message.

**Cost.** The list is built from all pending transfers.

**Tests.** `PaymentsShardTest.TransfersToADeadShardDelayNoOtherCredit`.

**Recovery time.** The gateway pauses 1 s between lists. 3,000 pending transfers took 4 s with the files in memory, beside 1,000 to a dead shard, and 8 to 26 s on a disk
that builds were using. All completed.
