# A pause of the whole server counted as a stuck thread

**Found by** a model tester. 5f3382d has it too.

**Symptom.** A server with four threads and inline handlers of 4 ms was paused for 2 s. After it resumed, 32 to 128 of 800 calls ended as `session_reset` and `unknown`.

**Cause.** A socket then needed over 100 ms for its backlog, while another answered a route probe. The client took that thread for stuck, and counted the pause towards the 1.5 s
after which its calls give up their slots.

**Fix.** At least 0.5 s of the silence must follow that detection. The server calls a thread stuck after the same time.

**Cost.** If the detection takes over 1 s, as with thousands of connections, the slots return up to 0.5 s later.

**Test.** `SimulatedPoolTest.SlowHandlerAfterAPauseResetsNoCall`.

**Still open.** At 80% loss in each direction, one answered route probe beside 1.5 s of lost probes looks the same: `KnownIssueStuckThreadTest.HeavyLossDoesNotCountAsAStuckThread`.
Not tried: comparing the answer rates of both kinds of probe, and exempting a server with one thread.
