# Two disks on old snapshots outvoted a replica that lagged

**Found** by a model tester, with the script `two-old-snapshots-undetected`. One replica was cut off for 0.3 s, and the other two crashed and restarted on disk snapshots from 10 s earlier. The shard took over by itself
and was healthy, without about 190 of 7,552 confirmed updates.

**Cause.** A cold start compared only the best log with the record's commit position. That position is up to a second old, so the third log reached it.

**Fix.** A majority had the entry at that position, so a restarted replica whose log ends before it may have been rolled back. A cold start tolerates one directory that is such a log or a copy. One count covers both
kinds, because an old snapshot beside a recent copy loses the same updates.

**Cost.** If one directory is outdated or a copy, and a second replica lagged behind the recorded position and has restarted too, the shard now needs `crpc shard recover`, which loses nothing. The record cannot tell that history from
this bug's. A member that still runs does not count, since it has lost nothing.

**Not chosen.** Each member's position in the record would tell the two apart. The previous release cannot read a longer record, and a swap compares all of its bytes.

**Tests.** `LaggingReplicaRecoveryTest` and `ShortLogOfARunningMemberIsNotOutdated` in `consensus_test`.
