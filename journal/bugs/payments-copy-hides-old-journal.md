# Payments: a repeated copy of misrouted entries hid an old journal

**Found by** a model tester, as a regression of 3fc1809.

**How it showed.** A gateway without receipts started with `--accept-journals`, while a shard without `--force-primary` ran on its backup from the upgrade. A confirmed transfer was lost, and no mismatch was logged.
A forced shard on a new journal demanded `--shard-count`.

**Cause.** The copy ran before the comparison, and removed the only difference between the journals. Its entries also counted as the new journal's own.

**Fix.** Only a forced journal imports the entries of a source that has its count; any other that lacks one is refused. Imported entries do not make a new journal a used one.

**Cost.** A shard that returns on such a backup needs both flags, as for any loss.

**Tests.** `PaymentsUpgradeTest.CopyOfMisroutedEntriesHidesNoOldJournal` and `OwnerOfMisroutedEntriesRecoversOnANewJournal`.

**A gap in that fix,** found by the next tester: a source on its own backup has no count, so its copy still hid the owner's old journal. A copy now counts as repeated if any journal has its count. The test is `RestoredSourceOfMisroutedEntriesHidesNoOldJournal`.
