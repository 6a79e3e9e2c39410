# A key rotation during a partition from a full server fails the queued calls

**Found by** a model tester.

**Symptom.** A client held all entries of `max_connections`, and applied step 2 of a rotation during a partition of 0.7 to 1.7 s. When that ended, hundreds of calls failed as
`server_overloaded` and `not_executed`, with over 6 s of their timeout left. A pause of a server with two threads has the same effect.

**Cause.** A HELLO names no silent predecessor, and so is refused. [The fix for a pause](rotation-during-pause.md) ignores that refusal only if a connection already answers again. The refusal can arrive first: after a partition if the HELLO precedes the predecessor's next probe, and after a pause if another socket answers it.

A simulation showed two more causes. An idle connection gave up its CLOSE during the partition, so no later HELLO could name it, and the server refused its client until the `idle_timeout`.
The same followed if the server had confirmed the successor, and the partition took its first ack.

**Fix.** A HELLO names a silent predecessor too, unless a thread is known to be stuck. The rule that ignored a refusal is deleted. A peer remembers a connection that ended while its server
was silent. The server takes the id of a replaced connection for that of its successor, and assigns a socket by load if it does not have the predecessor.
The script failed 8 of 10 trials, and now fails none, also as `run pause`.

**Cost.** A handshake that starts before a stuck thread is detected waits 50 ms for that thread. A server of f66760e does not redirect it, so [the client does](rotation-waits-for-blocked-old-thread.md).

**Tests.** `RotationDuringAPartitionOfAFullServerFailsNoCall`, `IdleClientKeepsItsEntryIfAPartitionInterruptsTheRotation` and `UnknownPredecessorDoesNotSelectTheSocket` of `SuccessionTest`.
