# Ledger: a lease outlasted the primary's change to a copied ledger

**Found by** a model tester. Before [the lease](ledger-isolated-backup.md), the same answers had no time limit.

**How it showed.** The primary restarted with another backup, copied its ledger, and confirmed a balance of 10,003. The discarded backup, briefly paused, then answered 10,000. That lasted under 500 ms.

**Cause.** Only `initialize` waited until earlier leases have expired.

**Fix.** A backup with data accepts a new primary only 550 ms after its first answer. It skips that wait if it was synchronized within 550 ms before that answer, because no other pair can have formed so fast.
The script's lookup is now refused.

**Cost.** A primary that was gone for over 550 ms refuses calls for 550 ms longer, and meanwhile logs that the other replica has not found it. A backup of 5f3382d does not wait.

**Tests.** `ReplicationLease.BackupRefusesLookupsOnceThePrimaryServesACopiedLedger` and `PrimaryThatRestartsAtOnceWaitsForNoLease`.
