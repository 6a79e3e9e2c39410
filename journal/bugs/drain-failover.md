# Three calls failed before a session left a draining address

**Found by** a model tester. With a draining first address and a healthy second one, three calls at intervals of 1 s failed with `server_draining`. With a dead first address none failed.

**Cause.** Each refused handshake failed the queued calls and closed the connection. Only the handshake's timer drives the search, so each of its steps cost a call.

**Fix.** If the name has another address, the handshake continues for 250 ms, as it does after an answer of another service.

**Cost.** If no other address answers, calls fail with `server_draining` after up to 250 ms instead of one round trip.

**Tests.** `VerificationTest.CallsWaitForAnotherAddressWhileTheFirstDrains` and `CallsFailAsDrainingIfNoOtherAddressAnswers`.
