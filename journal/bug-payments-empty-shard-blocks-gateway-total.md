# An upgraded payments shard without transfers blocks the gateway's total

**Found by** a model tester. Shard 2 of 3 had had no transfer, and was upgraded before shard 0. The gateway's `GetTotal` had succeeded before,
and then failed with "a shard is unavailable".

**Cause.** `is_readable` in `Shard::admit_call` requires `!balances_.empty()` (shard.cc:267). That protects against a lost disk,
so the README of the example may only need to state the exception.

**Still open.** `KnownIssuePaymentsUpgradeTest.GatewayAnswersReadsWithAnEmptyUpgradedShard`.
