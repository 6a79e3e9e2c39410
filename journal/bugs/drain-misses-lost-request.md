# A drain ended while a live client waited to retransmit a request

**Found by** the simulator, with seed 830305009, one of a million: a call ended as `server_restarted` and `unknown` after a complete drain.

**Cause.** A smaller MTU lost every transmission of one request, so the server knew of no call on that connection, and waited only for 100 ms of silence.
The client had seen the drain, but after those losses it sent nothing on that connection for 127 ms. Its keepalive interval of 500 ms assumed the
2 s that a server waits for a client with a known call.

**Fix.** A retiring connection with an unanswered request and no packet in flight sends a probe after 25 ms.

**Cost.** Up to 40 probes per second in that state. It was not shown on real processes.

**Test.** `SimulationRegressionTest.DrainWaitsForAClientWhoseRequestAwaitsRetransmission`.
