# Slow worker-pool calls timed out lightly loaded streams

**Found by** a model tester, as a regression of the [turns between streams and calls](worker-stream-starved-by-calls.md), before their release. Beside
eight callers of a 200 ms method, about 300 of 400 streams that needed 30% of the workers broke with `timeout`.

**Cause.** A worker ran one whole call after every turn of a stream. A stream that needed 1 ms left the rest of its turn unused.

**Fix.** Turns of varying length are gone. Each worker keeps one balance, the run time of streams minus that of calls, and runs the kind that is behind.
Streams are owed at most 1 s, and calls at most the wait of the oldest one. Arrival order had already failed: it gives a stream less as the queue grows.

**Result.** None of the 400 streams breaks. Nor does one in 14 other mixes of 1 to 1,500 light or backlogged streams, calls of 10 us to 500 ms and 1 to 8
workers, each run once. The previous release breaks streams in four of them.

**Cost.** Under overload, streams get about half of the workers' time, where the previous release gave them nearly all: 1,500 streams confirmed 24,709
messages beside 1,992 calls, against 43,701 beside 396. Without streams, a call costs one more store to its worker's state, which was not measured.

**Test.** `StreamTest.SlowCallsTimeOutNoLightlyLoadedStream`.
