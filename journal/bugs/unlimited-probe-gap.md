# A transfer paused for hours after an RTT probe

**Found by** the simulator's seed 1002568, in a model's fix for [incasts](slow-link-incast.md), before its release. A drain never finished, because a client stopped pulling a response.

**Cause.** The path's MTU had shrunk, so the flow had delivered almost nothing. Its gap during an RTT probe is the inverse of that rate. For an incast the fix had removed the limit at the end of
the probe, which left a sixteenth of the call's timeout: 8.7 hours for a call without a deadline.

**Fix.** That gap is at most four times the sum of the flow's normal gap and the rest of the probe.

**Test.** `Pacer.IncastFlowThatDeliveredNothingResumesSoonAfterAnRttProbe`, and the seed, which CI runs.
