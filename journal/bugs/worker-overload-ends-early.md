# An overload of the worker pool ends early behind a slower link

Since fixed: `OverloadedWorkersBehindASlowerLinkRunNoLateCall` passes. The rest of this entry is from when it was open.

**Found by** a model tester, as a regression of 21162fc.

**Symptom.** One session offered 1,600 calls/s for 32 KB. The workers could finish 1,280, and the link could carry 890. A quarter of the calls that ran ended as `timeout` and `executed`, and goodput was 12% lower than in 5f3382d, where none did.
With a faster handler, 5f3382d collapses and this version does not.

**Cause.** A call that meets no queue ends the pool's overload. The client probably sends in waves while its pulls hold the slots; that was not traced.

**Tried.** Without that rule in the pool, no call is late. But the rule is what lets a pool at 40% load stop refusing after a spike, which was the worse bug, so it stays.

**Test.** `KnownIssue.OverloadedWorkersBehindASlowerLinkRunNoLateCall`, an expected failure.
