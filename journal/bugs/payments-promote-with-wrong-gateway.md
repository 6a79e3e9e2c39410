# Payments: `promote` with another deployment's gateway blocks the standby (open)

**Found by** a model tester, as a lead. Confirmed on real processes.

**How it showed.** Two deployments shared their keys. `promote` got the wrong `--gateway` and was refused, and so was the corrected command, with "its primary has continued without it".

**Cause.** A standby keeps a receipt that its journal lacks, in `missing_receipt_`, until it restarts.

**Why it is not fixed.** A receipt names no deployment. Its `process_id` does not help, because a primary that restarted without its standby has an unknown one too. So the standby cannot tell
it from proof that it lacks confirmed entries. If it forgot that proof, a second `promote` through a gateway with an older receipt would lose them. No data is lost as it is, and deployments
with their own keys are not affected.

**Test.** `KnownIssuePaymentsRoleTest.ReceiptOfAnotherDeploymentBlocksNoLaterPromotion`.
