# Ledger, open: a backup that is cut off answers from a replaced ledger

**Found by** a model, as a limit of [its own fix](bug-ledger-stale-backup-lookups.md).

**How it shows.** While a backup is cut off, the operator restarts its primary with another backup and runs `initialize`. The first backup answers lookups
from the old ledger until it reaches the primary.

**Cause.** It receives exactly what it receives while its primary is down: nothing.

**Why it is open.** To refuse it is to refuse lookups whenever the primary is down, which the release answers and programs may rely on.

**Failed attempt.** A backup that refuses lookups while its primary is unavailable passes the test below. But the only copy of a ledger can then not be read, and
the fault test `Replication.StoppingPrimaryFirstCompletesARestartedBackup`, which reads a confirmed update from it, fails. A complete fix would also need a lease, for a paused backup.

**Test.** `KnownIssue.BackupThatIsCutOffFromAnotherLedgerRefusesLookups`, an expected failure.
