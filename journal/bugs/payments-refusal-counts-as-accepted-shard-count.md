# The payments gateway takes any refusal of shard 0 as acceptance of its shard count

**Found by** a model tester. Shard 0 had recorded 3 shards, and shards 1 and 2 ran 5f3382d. Shard 0 restarted, and 0.1 s later a gateway without its receipt directory started with
2 shards. A resubmitted transfer was debited twice, the totals summed to -900, and the upgraded shard 1 refused the correct list.

**Cause.** `Shard::admit_call` compares the count last (shard.cc:270), after its refusals for the start delay and for an unavailable standby.
`Gateway::initialize_shard` sets `has_called_first_shard_` after any result (gateway.cc:139). A shard with a recorded count could compare it first.

**Fix.** [One rule](payments-unverified-shard-count.md) replaces this logic. That entry has the cost.

**Test.** `PaymentsUpgradeTest.RefusalOfShardZeroAllowsNoMisroutedDebit`.
