# Payments, open: the gateway forwards the decline of a stale shard of the first release

**Found by** a model tester. Commit 5f3382d has it too.

**How it shows.** Such a shard takes over, through a restore or that release's `promote`. Resubmitting a confirmed transfer then returns `INSUFFICIENT_FUNDS`.

**Cause.** That release declines with an error code, and `Gateway::call_shard` returns errors before it compares receipts.

**Not yet fixed.** No fix was tried.

**Test.** `KnownIssuePaymentsUpgradeTest.DeclineWithoutTheLatestReceiptIsNotFinal`, an expected failure.
