# Payments: the deleted receipt of a silent shard was not restored

**Found by** a model tester.

**How it showed.** The receipt directory was deleted while a shard was down. The next gateway refused that shard, and asked for `--accept-journals`.

**Cause.** The gateway checked the file only after an answer of that shard.

**Fix.** It checks each file every 100 ms, and restores the highest receipt that it has read or been given.

**Tests.** `PaymentsShardTest.GatewayRestoresTheDeletedReceiptOfADeadShard`.

**Cost.** Two system calls per shard every 100 ms.
