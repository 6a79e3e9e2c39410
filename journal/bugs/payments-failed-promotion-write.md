# Payments: a failed write of a promotion was reported as a refusal

**Found by** a model tester, by reading.

**How it showed.** After a failed write, `promote` ended the pending promotion, although the entry may be on the disk at the next start.

**Cause.** One handler caught both the check before the write and the write itself.

**Fix.** A failed write has an unknown outcome, and that standby confirms nothing more, so the promotion stays pending.

**Cost.** Continuing without that standby needs `--force-primary`.

**Tests.** `PaymentsRoleTest.FailedWriteOfAPromotionHasAnUnknownOutcome`.
