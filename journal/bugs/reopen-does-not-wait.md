# Reopening a stream waited under 1 s for the earlier handler

**Found by** a model tester. With a handler of 1.5 s and a `timeout` of 5 s, `open_stream` failed with `unavailable`.

**Cause.** The server refused the opening at once, and the backoffs of the writer's ten attempts add up to at most 1 s.

**Fix.** The server holds the opening until the earlier handler is destroyed, and refuses it then, so the retry succeeds. It does not run
the acceptor there, because a coroutine handler can end on any thread. A stream holds only the latest opening, which bounds the calls
behind a hung handler. Writers of earlier releases need no change.

**Cost.** One deferred call per ending stream.

**Test.** `StreamTest.NewStreamWaitsForTheEarlierHandlerUntilItsTimeout`.
