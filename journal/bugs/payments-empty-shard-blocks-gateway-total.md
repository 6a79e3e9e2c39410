# An upgraded payments shard without transfers blocks the gateway's total

**Found by** a model tester. Shard 2 of 3 had had no transfer, and was upgraded before shard 0. The gateway's `GetTotal` had succeeded before,
and then failed with "a shard is unavailable".

**Cause.** `is_readable` in `Shard::admit_call` requires `!balances_.empty()` (shard.cc:267). That protects against a lost disk,
so the README of the example may only need to state the exception.

**Fix.** The gateway learns from `GetJournalSummary` that the journal is empty, and answers if the other totals sum to zero. Another sum may be due to a lost disk.

**Cost.** One more call to each shard that has given no receipt. While a transfer lacks its credit, such a total is refused until the upgrade ends.

**Test.** `PaymentsUpgradeTest.GatewayAnswersReadsWithAnEmptyUpgradedShard`. As a known issue it emptied a journal that had transfers, and so asked for a wrong total of 250.
It now requires a refusal in that state, and a total of zero once the others sum to that.

**Later.** Reads during an upgrade could be stale, so [they are refused now](payments-read-before-comparison.md).
