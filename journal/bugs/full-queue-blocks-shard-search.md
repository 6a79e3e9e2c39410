# A full client queue blocked the search for the primary

**Found by** a model tester, on real processes at 029906aa. With `max_queued_calls` of 20 and three shards, a loaded client had no success for 18 s, and with 1 it never had one.

**Cause.** The application's calls filled the endpoint's queue while they waited for a primary. The calls that look for it, or resolve earlier calls, were refused by the same limit.

**Fix.** Only its session's limit refuses a call of a control method. Such calls still count in the endpoint's queue, so with a limit of a few calls the application can get `queue_full` while a replica is down.

**Test.** `CallsThatFillTheEndpointsQueueDoNotBlockTheSearchForTheirPrimary`.
