# Payments: a standby restored from a backup took over

**Found by** a model tester.

**How it showed.** After a failover, a new standby started on a backup of the primary's journal. The healthy primary redirected to it, an
overdraft was confirmed, and the balances summed to +700.

**Cause.** Replaying any `PROMOTION` overrode `--standby-of`, and the entry did not say who had been promoted.

**Fix.** The entry names the promoted process and the primary that it replaced. It overrides `--standby-of` only if both match, and it is the
last change of role. Even then the process first asks that primary for its epoch, and becomes a standby if that is higher. A standby marks
the entries that it stores with `is_replica`, so a `PROMOTION` is no longer cleared when it is replicated.

A `PROMOTION` of the first release names nobody. It counts as the process's own unless `--standby-of` names a primary with the same epoch.

**Cost.** A promoted standby that restarts refuses calls for 1 s if its former primary is unreachable. The first release cannot read the new entries.

**Tests.** `PaymentsRoleTest.StandbyOnABackupWithAPromotionCatchesUp`, `BackupWithItsOwnOlderPromotionBecomesAStandby` and `PaymentsUpgradeTest`.
