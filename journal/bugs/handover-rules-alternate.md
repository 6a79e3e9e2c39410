# Two handover rules undid each other every 6 s

**Found by** a model tester on real processes, with the script `handover-rules-alternate`. The primary's link was lossy, and the clients reached only that replica. It handed over for its losses, and its successor handed back for the cut-off clients.

**Cause.** Only the direct successor of a slow primary refrained from another handover for slowness, so the handover back cleared [that limit](../choosing-the-primary.md).

**Fix.** A process also remembers its own last handover for slowness, and makes no second one for 1,200 election timeouts.

**What remains.** While both faults last, the primary leaves and returns once per minute.

**The same with slow commits.** That rule of `Departures` still knew only the predecessor, as a model tester saw by reading. Both rules now share one memory, in `ProcessState`.

**Test.** `PrimaryChoiceTest.LossyPrimaryThatAloneIsReachableHandsOverOnlyOnce`: 2 changes of the primary in 20 s, against 7. `SlowCommitTest.SlowPrimaryThatGetsItsRoleBackKeepsIt` has the slow commits.
