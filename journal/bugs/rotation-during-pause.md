# A key rotation during a pause of a full server failed the queued calls

**Found by** a model tester, as a regression of [the reserved entries](rotation-at-max-connections.md).

**Symptom.** A client held all entries of `max_connections`, and rotated its key while the server was paused for 0.7 s. Then 695 of 1,300 calls failed as `server_overloaded`.

**Cause.** A HELLO names no silent predecessor, because that would steer it to a thread that may be stuck. So it had no claim to that entry.

**Fix.** Such a handshake ignores that refusal while a connection of its name answers again. Its next HELLO names that connection. The script now fails no call.
[The fix for a partition](rotation-during-partition.md) has replaced this rule.

**Cost.** One HELLO interval.

**Test.** `SuccessionTest.RotationDuringAPauseOfAFullServerFailsNoCall`.
