# Payments, partly open: a standby on a backup of its own earlier promotion served while it was cut off

**Found by** a model tester, as a lead.

**How it showed.** B replaces A, and its journal is backed up. A later replaces B. B restarts on that backup with `--standby-of A` while A is unreachable,
and acts as a primary until it reaches A. It answered stale totals, and it serves a gateway that restarts with its address.

**Cause.** Its flags and its journal are those of a promoted standby that restarts after its primary died, which the release keeps a primary.

**Fix.** Such a process answers no read until a gateway has called it, [like any restarted shard](payments-read-before-gateway.md). A promotion moves the
gateway, so a gateway that still calls B has seen none.

**Cost.** After such a restart, reads wait for the gateway's next call, which comes every 100 ms.

**Failed attempt.** Accepting only a gateway with a receipt also refuses one that restarted with B's outdated address. But that gateway is, call for call, the one
of an ordinary failover in which both it and B then crash. Three of five seeds of `ResultsAreFinalAndExplainTheBalancesAcrossFailovers` never recovered, and
`PromotedStandbyStaysThePrimaryWithItsOldFlags` failed.

**Second fix.** The gateway [stores its receipts](payments-only-copy.md), which tells the two apart. A gateway that has lost them is still served. An empty
journal is always safe for a standby.

**Tests.** `PaymentsRoleTest.BackupWithItsOwnOlderPromotionAnswersNoReadWhileCutOff` and `BackupWithItsOwnOlderPromotionRefusesAGatewayWithItsOldAddress`, and
`GatewayWithoutReceiptsDetectsAnOldPromotion`.
