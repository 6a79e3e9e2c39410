# Hung handlers blocked a session far beyond twice `give_up_timeout`

**Found by** a model tester, on real processes.

**Symptom.** Hung calls held all slots of a session, and another session had a long call. Calls with a timeout of 20 ms then failed for as long as that call lasted.

**Cause.** The connection ended only if a call was queued at the instant of a POLL's ack, every 500 ms. A silent, superseded connection had the same test at each probe.

**Fix.** Both record from when they give way. They check at that time, and again whenever a session of the peer begins to wait for a slot, at most once per millisecond.
The call that finds the slots taken thus gets one. A reliable check would have ended long calls needlessly, so hung calls now count only if they take a slot that the session
would otherwise have. Each hung call of a default session adds its own slot, up to 1,024.

**Cost.** A call that is the first in its session's queue reads the peer's list of connections.

**Tests.** `SlotsOfHungHandlersReturnForTheFirstCallAfterTwiceTheGiveUpTimeout` and `SlotsOfASilentServerReturnForACallThatFallsBetweenProbes` in
`tests/path/held_resources_test.cc`.
