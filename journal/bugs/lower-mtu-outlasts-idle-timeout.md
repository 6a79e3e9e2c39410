# A connection expired while a lower MTU dropped its datagrams

**Found by** the simulator: seed 940088733, one of a million. It fails on ab7837d too.

**Symptom.** After the last fault, a call of 10 KB ended as `session_reset` and `unknown`. The server's `idle_timeout` was 110 ms, and the path's MTU had silently fallen from 9,000 to 576.

**Cause,** from the trace. Only the small probes arrived, and their interval grew to 139 ms before the client had lowered its MTU. The large datagrams between them were lost, so the server forgot the connection.

The losses had raised the gap after an ack, and the first probe waited for a quarter of that gap, without the bound that the PTO has.

**Fix.** That wait is also at most an eighth of the `idle_timeout`. With this line alone, the seed passes on 5dc1139. Later changes gave the seed another history, and 200
scripted variations of the scenario did not reach so long a gap.

**Test.** `ProbeTest.LongAckGapDoesNotPostponeTheProbeThatKeepsTheConnectionAlive`.
