# Payments: after an upgrade, a standby on a backup demoted the real primary

**Found by** a model tester.

**How it showed.** 5f3382d promoted B. After the upgrade, A started with `--standby-of B` on a backup of B's journal, and then B started with its old
`--standby-of A`. B yielded to A, which served the backup and confirmed an overdraft.

**Cause.** A `PROMOTION` of 5f3382d names no address, so both took it as their own. The rule that detected a copy was symmetric: whichever asked first yielded.

**Fix.** At an equal epoch a process yields only if its whole journal is a proper prefix of the other primary's, which cannot hold for both. Journals that
differ otherwise [stop the process](payments-longer-standby.md). The `INITIALIZATION` that follows an upgrade also names the owner of that promotion, so
later backups are not ambiguous.

**Cost.** An upgraded primary that was once promoted needs `--force-primary` to move to another address, as any other promoted one does.

**Tests.** `PaymentsUpgradeTest.CopyOfTheJournalDeposesNoPrimaryInEitherStartOrder` and `BackupAfterTheUpgradeIsAStandbyWhileItsPrimaryIsDown`.
