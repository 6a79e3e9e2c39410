# A primary that no client reached kept choosing a backup that could not take over

**Found by** a model tester on real processes, with the script `cut-off-handover-ignores-eligible-backup`. One backup was being replaced, and the clients reached both. 3,614 of 3,649 calls failed in 12 s. Release 363c3cb2 has the bug too.

**Cause.** `HandoverPolicy` took the backup with the most cut-off clients, and the lower address in a tie. It asked for obstacles only afterwards.

**Fix.** A backup that can take over ranks first. The rule for slow hosts had the same mistake when both backups were better.

**Test.** `BlockedBackupTest.CutOffClientsMoveThePrimaryToTheBackupThatStays`.
