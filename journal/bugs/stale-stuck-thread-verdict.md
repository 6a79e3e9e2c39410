# After one blocked handler, a later pause lost the outcomes of running calls

**Found by** a model tester. 5f3382d has it too.

**Symptom.** An inline handler blocked for 800 ms and returned. Three seconds later the server was paused for 2 s. A deferred call of the same connection ended as `session_reset` and `unknown`.

**Cause.** No ack cleared `stuck_probe_count_`, so every later silence of that connection counted as a stuck thread, and its calls gave up their slots after 1.5 s.

**Fix.** A new ack clears the count. That alone failed the test: while the socket was blocked, `search_own_server` had moved the connection to another source port, and
a route that differed from the peer's then counted as a replaced server. The verdict now records which incarnation answers on the peer's route.

**Cost.** If the socket blocks again, the connection needs new route probes to detect that.

**Test.** `SimulatedPoolTest.PauseAfterABlockedHandlerResetsNoCall`.
