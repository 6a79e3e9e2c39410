# A burst of large query results deposes a healthy primary (open)

**Found by** a model tester on real processes, with the script `large-results-cause-takeovers`. Three bursts of 192 queries with results of 4 MiB caused 3 to 5 takeovers, because the clients repeat their queries
on each new primary. Another client's small calls waited for about 1 s, and in one run 527 of 3,197 timed out.

**Cause.** Groups are limited by their calls and input bytes, but not by their results. The log thread builds up to 64 results in one turn, and `CallQueue::answer_batches` copies all returned ones in one poll.
Both threads are then busy for longer than `election_timeout`, so neither heartbeats nor answers to `IsPrimaryBusy` leave.

**No fix was tried yet.** A budget of result bytes could end a group, and a round of answers.

**Test.** `KnownIssueBusyLogThreadTest.BurstOfLargeQueryResultsCausesNoTakeover`, an expected failure. Virtual time has no cost for memory, so the test charges 4 ms per result to each of the two threads.
Without the endpoint thread's share, no takeover occurs.
