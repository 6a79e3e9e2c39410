# A call after a key change can fail on the old connection

Since fixed by [keeping the connection across a key change](../handshake.md): `CallAfterAKeyChangeAvoidsASilentConnection` and `CallAfterAKeyChangeUsesTheNewKey` pass. The rest of this entry is from when it was open.

**Found by** a model reviewer, who restored two checks of 5f3382d. Both were shown only in the simulation.

**Symptom.** A client changes its first key and keeps the old one, as in step 2 of a rotation. Its next call fails in two cases in which 5f3382d completes it.

| Case | Result | Expected failure |
|---|---|---|
| The old connection has gone silent, and reaches its `give_up_timeout` | `session_reset`, `unknown` | `KnownIssueLostConnectionTest.CallAfterAKeyChangeAvoidsTheOldConnection` |
| The server drops the old key during the handshake, and its clock jumps past the grace period | `authentication_failed`, `not_executed` | `KnownIssueProgressTest.CallAfterAKeyChangeUsesTheNewKey` |

A partition of 600 ms instead of the jump failed no call. `crpc-simulate --seed 830750329` shows the second case too.

**Cause.** New calls use the old connection until its successor is ready, so that they [do not wait for the handshake](rotation-stalls-calls.md).

**Not fixed.** That bug failed about 1,000 calls in a rotation without any fault, so undoing its fix would be worse. Not tried: ending the overlap once the old connection has an unanswered probe, which would
cover the first case.
