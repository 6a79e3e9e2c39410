# The payments gateway keeps a rejection of its shard count after the shard is corrected

**Found by** a model tester. Shards 0 and 1 ran 5f3382d. Shard 2 was upgraded with a wrong `--journal`, and rejected one `GetTotal` of the gateway. After its restart
on the correct journal, a transfer between shards 0 and 1 got no result in 15 s. The list was correct, and the gateway logged nothing.

**Cause.** Only a successful call clears `rejects_shard_count` (gateway.cc:68). Until shard 0 is upgraded, the gateway's only periodic call to that shard is
`ListPendingTransfers`, which it refuses as uninitialized (shard.cc:268). Only `initialize_shard` logs a rejection.

**Fix.** [One rule](payments-unverified-shard-count.md) replaces this logic. That entry has the cost. Transfers now wait for the last shard's upgrade, with a message, and need no restart of the gateway.

**Test.** `PaymentsUpgradeTest.CorrectedJournalEndsTheRejectionOfTheShardCount`.
