# Payments: a forced shard answered reads before the gateway's call

**Found by** a model tester, as a lead.

**How it showed.** A shard restarted on a backup with `--force-primary`, and reported -100 instead of -800 until the gateway's receipt refuted its journal.

**Cause.** The flag marked the journal, and the first standby, as verified.

**Fix.** It no longer does, so a forced shard waits for a gateway like any other.

**Cost.** A forced shard answers no read until a gateway uses it.

**Test.** `PaymentsShardTest.ForcedShardAnswersNoReadBeforeTheGatewayHasCalled`. `ForcedPromotionDoesNotOverrideStandbyOf` and `test_shard_does_not_start_on_the_journal_of_another_process`
now point a gateway at the forced shard before they read.
