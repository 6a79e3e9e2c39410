# Open: a connection expires while a lower MTU drops its datagrams

**Found by** the simulator: seed 940088733, one of a million. It fails on ab7837d too.

**Symptom.** After the last fault, a call of 10 KB ended as `session_reset` and `unknown`. The server's `idle_timeout` was 110 ms, and the path's MTU had silently fallen from 9,000 to 576.

**Cause,** from the trace. Only the small probes arrived, and their interval grew to 139 ms before the client had lowered its MTU. The large datagrams between them were lost, so the server forgot the connection.

**Not tried.** Bounding the time between two small probes by the connection's validity period.

**Test.** `KnownIssueSlowPath.LowerMtuDoesNotOutlastAShortIdleTimeout`, an expected failure.
