# After one spike, a session refused part of every feasible burst

**Found by** a model tester, who also proposed the fix. 5f3382d has it too.

**Symptom.** A session sent a burst of 720 ms every 900 ms. After a spike of 1.5 s, 21 to 31% of each later burst was refused, without end.

**Cause.** The session's overload lasted a timeout beyond its last shed call, so each burst prolonged it into the next.

**Fix.** It ends when the session has no call. No call then failed in eight runs of the script.

**Cost.** One comparison per call.

**Still open.** A session that always has a call open gains nothing, as another model tester showed with one deferred call: `KnownIssue.LongCallDoesNotProlongTheOverloadOfItsSession`. Ignoring deferred calls was not tried.

**Test.** `OverloadEnd.FeasibleBurstsOfOneSessionSucceedAgainAfterASpike`.
