# An idle balanced session kept calling a server that had left its host name

**Found by** a model tester (`idle-balanced-session-ignores-dns`).

**Symptom.** 40 s after the name had moved, 100 of 100 calls ran on the old server.

**Cause.** A WELCOME starts the periodic lookup of its peer. A balanced session connects only through the peers of single addresses, and its balancer looks the name up only while there are calls.

**Fix.** Opening any session to a host name starts the timer. A first fix covered only balanced sessions, but an unused session had the same gap. A `Client` opens such a session on its thread at once, instead of at the first call.

**Cost.** One lookup about every 10 s per idle name, as for an ordered session.

**Tests.** `BalancingTest.IdleSessionFollowsItsHostName`, `AddressChoiceTest.UnusedSessionFollowsItsHostName` and `HostNameTest`.
