# The payments gateway ignores a damaged shard-count file

**Found by** a model tester. `shard-count` in the receipt directory was zeroed, and shard 0 was down. A gateway with 2 of 3 shards started without a message,
and a shard of 5f3382d debited a resubmitted transfer again.

**Cause.** `read_shard_count` (gateway.cc:26) returns 0 for a file that it cannot parse, as for a missing one. `write_shard_count` does not synchronize the file,
so a power loss can leave it empty.

**Fix.** [One rule](payments-unverified-shard-count.md) replaces this logic. That entry has the cost.

**Test.** `PaymentsUpgradeTest.DamagedShardCountFileAllowsNoMisroutedDebit`.
