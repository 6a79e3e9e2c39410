# A rollback left a marker that contradicted a later id

**Found** by a model tester, with the script `rollback-leaves-stale-group-marker`. Two replicas were upgraded, rolled back to 0.2.0, and moved to other disks. A later cold upgrade took both directories for copies.

**Cause.** Version 0.2.0 gave each moved directory a new id in `marker`, and left `marker.group` as it was. The two then disagreed.

**Fix.** `marker.group` [states by its size which id it confirms](stale-marker-after-power-loss.md), so one from an earlier id is ignored.

**Test.** `IdOfThePreviousReleaseOverridesAnEarlierGroupFile` in `storage_test`.
