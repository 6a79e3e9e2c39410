# A burst of large query results deposes a healthy primary

**Found by** a model tester on real processes, with the script `large-results-cause-takeovers`. Three bursts of 192 queries with results of 4 MiB caused 3 to 5 takeovers, because the clients repeat their queries
on each new primary. Another client's small calls waited for about 1 s, and in one run 527 of 3,197 timed out.

**Cause.** Groups were limited by their calls and input bytes, but not by their results. The log thread built up to 64 results in one turn, and `CallQueue::answer_batches` copied all returned ones in one poll.
Both threads were then busy for longer than `election_timeout`, so neither heartbeats nor answers to `IsPrimaryBusy` left.

**Fix.** A batch runs no further query after 256 KiB of results, and the rest return to the socket's [fair queue](../fair-admission.md). The socket receives and sends after each MiB of results that it has answered.
The script has no takeover and no failed small call.

**Cost.** A query that returns to the queue needs a second confirmation by a backup.

**Test.** `BusyLogThreadTest.BurstOfLargeQueryResultsCausesNoTakeover`. Virtual time has no cost for memory, so the test charges 4 ms per result to each of the two threads.
Without the endpoint thread's share, no takeover occurred.
