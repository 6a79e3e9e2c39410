# An idle stream that the server kept refusing never ended

**Found by** a model tester. The release has it too.

**Symptom.** A server fenced an old writer in its interceptor, as the documents advise, and ended its stream. After 70 s that idle writer was still open, and `wait_for_end` had not returned.

**Cause.** The [earlier fix](idle-stream-outlives-connection.md) listed the statuses of a probe that end a stream, and ignored all others.

**Fix.** Five failed probes in a row, which span a `timeout`, end the stream with the last status. Only refusals that are due to load do not count: an overloaded server
still has the stream. The script's writer now ends after 7 s.

**Cost.** An idle stream no longer survives a server that is `unavailable` for that long.

**Test.** `StreamTest.IdleStreamEndsIfItsProbesAreRefusedForItsTimeout`.
