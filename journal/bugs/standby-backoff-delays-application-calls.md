# The backoff of a standby connection delayed the application's own calls

**Found by** a model tester who read the code. In virtual time, a direct call to a restarted backup then took 0.3 to 1.4 s after the restart.

**Cause.** A peer that has queued a request for a shard's map [sends its HELLOs up to 1 s apart](../late-answers.md). Nothing cleared that state, and the application's sessions to the same address and service share the peer.

**Fix.** The first queued call of the application ends the state for good, and brings the pending HELLO forward.

**Cost.** A dead replica that the application has called directly gets the usual HELLOs and probes.

**Test.** `ShardCollapseTest.ApplicationCallDoesNotShareTheBackoffOfAStandbyConnection`, with a limit of 100 ms.
