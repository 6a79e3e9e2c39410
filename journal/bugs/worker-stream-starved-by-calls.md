# Queued calls starved a worker-pool stream

**Found by** a model tester, as a regression of the [turns between streams](worker-streams-starve.md). Beside 128 outstanding calls of 2 ms on
two workers, a stream applied 61 messages of 10 ms in 5 s. Alone it applied 460, and with the previous release 352.

**Cause.** After two messages or 100 us, the stream went to the end of the whole queue. Its share fell with the queue's length.

**Fix.** Streams that yield wait in a queue of their own. A worker gives queued calls as much time as the stream has just had, and then gives
the next stream as much as its last call took, each up to 100 ms. The stream now applies 424 messages. A turn as long as the stream's whole wait was
rejected: with several streams, each turn would lengthen the next.

**Cost.** Backlogged streams take up to half of the workers' time from calls, and more if one message takes longer than 100 ms. While one waits, workers take
the pool's mutex for each call. Without streams, five alternating runs on a loaded machine showed no loss: a median of 1.8 million worker-pool calls per second against 1.6.

**Test.** `StreamTest.StreamAndQueuedCallsShareTheTimeOfAWorker`.

A [balance of run time](slow-calls-time-out-streams.md) has replaced these turns.
