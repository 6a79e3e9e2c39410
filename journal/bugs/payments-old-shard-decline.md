# Payments: the gateway forwards the decline of a stale shard of the first release

**Found by** a model tester. Commit 5f3382d has it too.

**How it showed.** Such a shard takes over, through a restore or that release's `promote`. Resubmitting a confirmed transfer then returns `INSUFFICIENT_FUNDS`.

**Cause.** That release declines with an error code, and `Gateway::call_shard` returned errors before it compared receipts.

**Fix.** `INSUFFICIENT_FUNDS` and `TRANSFER_ID_REUSED` count as answers with an `entry_count` of 0, and pass the checks of any other answer. `INVALID_AMOUNT`
does not depend on the journal.

**Cost.** None. A gateway that has no receipt of the shard still forwards its declines, as an upgrade needs.

**Test.** `PaymentsUpgradeTest.DeclineWithoutTheLatestReceiptIsNotFinal`.
