# Payments: the README did not say how to continue on a backup from before the upgrade

**Found by** a model tester, as a lead.

**How it showed.** The README did not say that accepting the loss of such a backup needs `--force-primary` too.

**Cause.** The backup has no shard count, so the gateway compares it as at the upgrade.

**Fix.** The README names all three flags for that case. The code is unchanged.

**Test.** `PaymentsUpgradeTest.LossOfABackupFromBeforeTheUpgradeIsAcceptedOnlyWithBothFlags` follows the procedure.
