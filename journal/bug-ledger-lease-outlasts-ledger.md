# Ledger, open: a lease outlasts the primary's change to a copied ledger

**Found by** a model tester. Before [the lease](bug-ledger-isolated-backup.md), the same answers had no time limit.

**How it shows.** The primary restarted with another backup, copied its ledger, and confirmed a balance of 10,003. The discarded backup, briefly paused, then answered 10,000. That lasts under 500 ms.

**Cause.** Only `initialize` waits until earlier leases have expired.

**Not tried.** Every primary could wait 550 ms after its start. That would add half a second of refusals to each restart.

**Test.** `KnownIssueLeaseOfAnotherBackup.BackupRefusesLookupsOnceThePrimaryServesACopiedLedger`, an expected failure.
