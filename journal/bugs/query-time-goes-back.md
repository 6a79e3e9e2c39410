# The time went back after a query

**Found by** a model tester, with the script `query-time-goes-back`.

**Symptom.** With skewed clocks, a query reported a hold as expired, and a command on the next primary captured it.

**Cause.** A query got the primary's clock, which no entry recorded.

**Fix.** A query gets the log's time. If it reads that time, and the time is over 1 ms old, its result is discarded, and it runs again once the next entry is
committed; the primary appends an empty one if there is none. For the rest of that serving period, queries alone cause an entry per millisecond, so they
pipeline like commands.

Logging the time for all queries would be simpler, but would make each sparse query of every application wait for a sync.

**Cost.** None for an application whose queries do not read the time. Otherwise a query may wait for a commit, and the first one of a period runs twice.

**Tests.** `QueryTest.*`.
