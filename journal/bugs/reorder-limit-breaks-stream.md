# Refusals at `max_reorder_bytes` broke a healthy stream

**Found by** a model tester. With a limit of 256 KiB or less and 1% loss, a stream ended with `server_overloaded` within 3 s.

**Cause.** Each refused chunk had ten attempts at random times, while the writer kept sending later chunks. An attempt succeeds only if
the chunk is the next one or the buffer has space.

**Fix.** The writer keeps a chunk that was refused for overload before its predecessors were confirmed. It sends it again once they are,
and starts no later chunk meanwhile. Only the refusal of a chunk that was in order breaks the stream. A backoff is at most a quarter of
`timeout`, because the later messages wait for it.

**Cost.** One more lock per chunk. With a `timeout` below 2 s, the ten attempts of a call take less time than before.

**Test.** `StreamTest.RefusalsAtTheReorderLimitDoNotBreakTheStream`.
