# A shard admits more slow operations than it can run in time (open)

**Found by** a model tester on real processes, with two scripts:

| Script | Load | Effect |
|---|---|---|
| `expired-queries-block-the-shard` | One burst of 500 queries of 20 ms after cheap calls, with a timeout of 1 s | The primary ran all of them, and no other call succeeded for 10 s. The shard stayed `healthy`. |
| `mixed-cost-overload-collapses-goodput` | Queries of 10 ms at three times the capacity, beside 5,000 cheap commands/s | The goodput was 0 to 25%, against 95% without the commands. A quarter of the calls ended as `unknown`. |

**Cause.** `CallQueue::submit_operation` admits by an estimate: the waiting calls times one cost per call. `ApplySpeed` takes that cost from the latest groups, so cheap calls hide seconds of slow ones, and the log thread
publishes no estimate while it runs a group. Nothing checks a deadline after admission, so expired queries still run.

**No fix was tried yet.** Admission could use the age of the oldest unapplied batch, and the log thread could refuse expired queries. A command that is in the log must still be applied.

**Tests.** `QueriesDoNotRunAfterTheirDeadline` and `OverloadWithCheapAndSlowOperationsIsRefusedEarly` of `KnownIssueBusyLogThreadTest`, expected failures. The simulation returns a turn's results before the turn's time has
passed, which overstates the goodput. So the tests count the queries that ran, and those that ended as `unknown`.
