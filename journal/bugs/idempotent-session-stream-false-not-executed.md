# A stream on an idempotent session reported applied messages as not executed

**Found by** a model tester (`idempotent-session-stream-false-not-executed`).

**Symptom.** `is_idempotent` was true for a stream's method, and the server restarted. Five applied messages were reported as `not_executed`.

**Cause.** The retrying session repeated the chunk on the new server. The stream took that server's "not found" as the answer to the chunk's only transmission.

**Fix.** A stream's call is never idempotent, neither after a restart nor while its server is down.

**Cost.** None: a repeated chunk could never succeed on another server.

**Test.** `StreamTest.IdempotentSessionDoesNotRepeatAChunkAfterARestart`.
