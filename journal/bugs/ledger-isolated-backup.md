# Ledger: a backup that was cut off answered from a replaced ledger

**Found by** a model tester.

**How it showed.** While a backup was paused or cut off, the operator restarted its primary with another backup and ran `initialize`. The first backup then answered 168 lookups
from the old ledger.

**Cause.** A backup answered unless it had seen another ledger. One that is cut off receives exactly what it receives while its primary is down: nothing. The new pair has no disk, and cannot know of it.
So a backup either answers from a replaced ledger, or refuses while its primary is down.

**Fix.** A backup answers only while the pair is synchronized, as a primary does, and only within a lease: 500 ms from the start of the last poll that said so. That covers a paused backup. `initialize` waits until
a replica has known its peer for 550 ms. The new primary has then held its address for that long, so every lease from its predecessor has expired. The [memory of another ledger](ledger-stale-backup-lookups.md) is deleted. The wire is unchanged.

**Cost.** A backup refuses lookups while its primary is down, draining or copying, and now and then above a round trip of about 245 ms. The only copy of a ledger can be read only after a primary has started at its address.
`initialize` of a pair that has just started takes 550 ms longer. A server without replication, and a replica of 5f3382d that gets the `initialize`, do not wait for the lease.

**Failed attempt.** A refusal without the lease missed a paused backup, and the first 500 ms of a partition. It was dropped because fault tests read the only copy from the backup.

**Tests.** `ReplicationLease.*`. Three fault tests of `Replication` now start an empty primary before they read the backup, and expect the same balance: `LookupDoesNotShowAnUpdateThatTheBackupLacks`,
`StoppingPrimaryFirstCompletesARestartedBackup` and `BackupFailureDuringTheDrainPostponesTheExit`. That primary can only have the backup's data. The last step of
`ReplicationConflict.BackupRefusesLookupsWhileItsPrimaryHoldsAnotherLedger` asserted an answer without a primary, and now asserts one before the crash and a refusal after it.
