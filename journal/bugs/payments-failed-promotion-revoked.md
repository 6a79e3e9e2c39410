# Payments: a standby revoked a promotion whose write had failed

**Found by** a model tester.

**How it showed.** A failed write left a PROMOTION on the disk. The primary restarted, had the promotion revoked, dropped the standby and confirmed a debit.
The repaired standby then deposed it.

**Cause.** The failure only cleared `writer_id_`, which the next stream set again. The standby also kept reporting its old epoch, which let a primary that
had dropped it serve a restarted gateway.

**Fix.** After such a write the standby fails `ExchangeState` until it restarts, so nothing shows that it was not promoted.

**Cost.** Its primary serves again only after that restart, or with `--force-primary`.

**Tests.** `PaymentsRoleTest.FailedWriteOfAPromotionIsNotRevoked` and `FailedWriteOfAPromotionLetsNoPrimaryServeARestartedGateway`.
