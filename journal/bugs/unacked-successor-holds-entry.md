# A successor without an ack holds the entry of `max_connections`

Open. A model tester suspected it, and a model developer showed it.

**Symptom.** 200 connections fill a server, and rotate their key 25 times. At 20% loss in each direction, 4 of 33 runs refused 2 to 5 calls as `server_overloaded`
and `not_executed`, and 0 of 17 runs before [the fix for a late HELLO](late-hello-replaces-its-own-connection.md) and [that for a lost one](omitted-predecessor-holds-two-entries.md).
In the simulation, those fixes changed no count. 5f3382d refused 3 to 17 calls in each of 6 runs. No run at 1 to 10% loss refused a call.

**Cause.** The server has confirmed a successor, but its acks are lost. The client then closes both connections, and its next HELLO names the predecessor, which it knows to be confirmed.
If only the predecessor's CLOSE arrives, the server no longer knows which connection holds that entry.

**Failed attempt.** The client ignored a refusal while another connection than the named one was closing. No call was then refused in 3,000 simulated rotations at 20% loss, against 3 in 900.
It still failed the test: a successor that has used up its 12 probes sends one CLOSE and ends. It was not kept.
Not tried: the server remembers the closed predecessor of each connection, which costs memory for every rotated one.

**Test.** `KnownIssueAbandonedConnectionTest.LostCloseOfASuccessorWithoutAnAckFailsNoCall`.
