# A slow command made a finished query fail as hung

**Found by** a model tester, with the script `slow-command-fails-unrelated-query`.

**Symptom.** A trivial query and a command of 6 s ran in one turn of the log thread. The query failed as `handler_error`, with the message for [a hung query](slow-query-stops-every-primary.md).

**Cause.** The address of the last query's input stayed published until the next turn, so `WorkMonitor` blamed that query for all later work of the turn.

**Fix.** The log thread clears the address after each batch's queries. The limit of the work that follows a query counts from the first check that sees that work.

**Cost.** One store per batch.

**Tests.** `QueryInputTest.FinishedQueryIsNotPublishedAsRunning` and `WorkMonitorTest.CommandAfterAQueryHasItsOwnLimit`.
