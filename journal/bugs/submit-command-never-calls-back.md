# `submit_command` never called back on a replica that was not started

**Found by** a model tester, with the script `submit-command-never-calls-back`.

**Cause.** The command waited in the mailbox of a log thread that never ran.

**Fix.** Before `start`, it is refused at once as `unavailable` and `not_executed`. That was also its result if the replica did start, because no replica serves at that moment.

**Test.** `ThreadedReplicaTest.CommandOfAReplicaThatNeverStartsIsRefused`.
