# Ledger, open: `initialize` exits before the backup serves

**Found by** a model tester, as a regression of [the lease](ledger-isolated-backup.md).

**How it shows.** Directly after `initialize --server PRIMARY`, 8 of 105 lookups on the backup were refused as `unavailable`.

**Cause.** The command asks only the given replica. The primary is synchronized one poll before the backup gets its first lease, and its status has no field for the backup's state. No fix was tried.

**Test.** `KnownIssueInitialize.BackupAnswersLookupsOnceThePrimaryIsInitialized`, an expected failure.
