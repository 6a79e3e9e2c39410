# Payments, open: a standby on a backup of its own earlier promotion serves while it is cut off

**Found by** a model tester, as a lead.

**How it shows.** B replaces A, and its journal is backed up. A later replaces B. B restarts on that backup with `--standby-of A` while A is unreachable,
and acts as a primary until it reaches A. It answers stale totals, and serves a gateway that restarts with its address. A running gateway's receipt stops it.

**Cause.** Its flags and its journal are those of a promoted standby that restarts after its primary died, which the release keeps a primary.

**Why it is open.** It could be refused, but only together with that ordinary restart: after every failover, a restart of the new primary and the gateway would
need new flags. `PaymentsUpgradeTest.PromotedStandbyStaysThePrimaryWithItsOldFlags` requires the released behaviour. An empty journal is always safe for a standby.

**Test.** `KnownIssuePaymentsRoleTest.BackupWithItsOwnOlderPromotionAnswersNoReadWhileCutOff`, an expected failure.
