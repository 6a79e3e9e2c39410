# With more worker-pool streams than workers, healthy streams timed out

**Found by** a model tester. Of 8 backlogged streams on 4 workers, at 2 ms per message, 3 or 4 ended with `timeout` and an unknown range.

**Cause.** A worker applied a stream's batches for as long as it had another one. The other streams' batches, probes and closes waited
in the same queue.

**Fix.** Once other work has waited for 100 us, the worker puts the stream at the end of the queue, between two messages. These entries
do not count against `max_queued_worker_calls` and are never refused, because their messages were already accepted. `Server::stop` ends
their streams.

**Cost.** A check of the queue per message. While work is queued, a clock reading per message and a queue entry per turn.

**Tests.** `StreamTest.BackloggedStreamsShareTheWorkers` and `StreamWorkerTest.StopDestroysTheHandlersOfStreamsThatWaitForAWorker`.
