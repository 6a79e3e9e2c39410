# A key rotation during a partition from a full server fails the queued calls

**Found by** a model tester. It is open.

**Symptom.** A client held all entries of `max_connections`, and applied step 2 of a rotation during a partition of 0.7 to 1.7 s. When that ended, hundreds of calls failed as
`server_overloaded` and `not_executed`, with over 6 s of their timeout left. A pause of a server with two threads has the same effect.

**Cause.** A HELLO names no silent predecessor, and so is refused. [The fix for a pause](bug-rotation-during-pause.md) ignores that refusal only if a connection already answers again
(`src/core/client/client_connection.cc:138-140`). The refusal can arrive first: after a partition if the HELLO precedes the predecessor's next probe, and after a pause if another socket answers it.

**Test.** `RotationDuringAPartitionOfAFullServerFailsNoCall`.
