# Renaming a key broke a stream, and its successor applied entries twice

**Found by** a model tester. After `set_credentials` named the writer's key, a healthy stream ended with `session_reset`. The writer
reopened it, the earlier handler kept applying its backlog, and 463 of 4,000 entries were applied twice.

**Cause.** A stream stored the text of its caller's identity at the opening. After a rename, neither its own calls nor a new stream
with its name matched that text.

**Fix.** A stream stores the key id of its latest call. A call matches if it has that key, or the key's current name. The check runs on
the endpoint thread, which owns the key ring, before a worker gets the call. An opening ends every matching stream, because a rename
can merge two identities.

Comparing with the identity of the latest call was not enough: it misses a rename and a rotation between two calls. Trusting the
random stream id alone would let a caller continue a stream that was accepted for a revoked identity.

**Cost.** One more lock per call of a stream, and a 4-byte store per datagram and per deferred call.

**Tests.** `StreamTest.StreamContinuesAfterItsKeyIsRenamedOrRotated` and `StreamTest.NewStreamEndsTheEarlierOneAfterItsKeyWasRenamed`.
