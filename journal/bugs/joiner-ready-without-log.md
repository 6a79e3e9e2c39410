# A restarted replica was ready before it had the log

**Found by** `ThreadedReplicaTest.CallsRunOnceAcrossAStopOfEachReplica`, which failed in 3 of 120 runs on a loaded host: the ready replica had applied 2 of 4 committed entries.

**Cause.** A process becomes a member while it lacks up to 4 MiB, and it compared its log only with the commit index of its last but one heartbeat. After a restart that index can be old or absent.

**Fix.** A member is ready only once it has received the commit position of the record that made it one. The test then passed 160 of 160 runs. Using the commit index of the first message instead did not help.
