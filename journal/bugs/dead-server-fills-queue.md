# Calls to one dead server filled the endpoint's queue

**Found by** a model tester. A client sent 50 chunks of 4 MiB per second to a backup, and debits to a healthy server. 1.3 s after the backup was
killed, its chunks held all of `max_queued_bytes`, and about 40% of the debits failed with `queue_full`.

**Cause.** `max_queued_bytes` and `max_queued_calls` were compared only with the endpoint's totals.

**Fix.** The dynamic threshold of the server's limits applies: a server's calls must leave an eighth of what they hold free. One dead server gets eight
ninths of a limit, and n dead ones leave 1/(8n + 1) of it. An endpoint with a single server still gets the whole limit.

Evicting the newest calls of the largest holder would use the whole limit, but would fail calls that were already accepted. It was not built.

**Cost.** A program with several servers whose limit is exactly its greatest backlog must raise it by an eighth.

**Test.** `QueueShareTest`.

The simulator's check of the queue limit had accepted any eviction, which a model tester found too weak. It now also requires that eight ninths of a limit stay queued, less one request.
