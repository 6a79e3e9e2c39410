# `Replica::drain` spun after `stop`

**Found by** a model tester (`stop-during-drain-spins`).

**Symptom.** One thread stopped a replica that held a deferred call, and another stayed in `drain` on a whole core until its timeout.

**Cause.** A stopped server's drain fails at once, and its count of deferred calls no longer changes, so the loop had no exit and no wait.

**Fix.** The loop returns false once the server takes no task. The replica's own phase would not do: it changes only after the log thread has ended, and not at all with `get_server().stop()`.

**Cost.** None.

**Test.** `ThreadedReplicaTest.StopEndsADrainThatWaitsForADeferredCall`.
