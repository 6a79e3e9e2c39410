# Payments: the flags for a lost transfer also accepted a short shard list

**Found by** a model tester. A regression of af430c1.

**How it showed.** Shard 0 of 2 had lost a transfer, so its upgrade had both flags, and `--shards` omitted shard 1. The gateway recorded a count of 1, and a resubmitted transfer of 900 was debited again.

**Cause.** `Shard::matches_shard_count` accepted any count for a forced journal.

**Fix.** A forced journal's debits, credits and settlements must fit the count. That left one case, and [`--shard-count`](payments-omitted-shard.md) has since replaced this check.

**Test.** `PaymentsUpgradeTest.AcceptedLossAllowsNoShortShardList`.

**Cost.** A journal with a credit between two of its own accounts but no debit is refused, because a short list looks the same.
