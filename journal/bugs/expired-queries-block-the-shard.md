# A shard admits more slow operations than it can run in time

**Found by** a model tester on real processes, with two scripts:

| Script | Load | Effect |
|---|---|---|
| `expired-queries-block-the-shard` | One burst of 500 queries of 20 ms after cheap calls, with a timeout of 1 s | The primary ran all of them, and no other call succeeded for 10 s. The shard stayed `healthy`. |
| `mixed-cost-overload-collapses-goodput` | Queries of 10 ms at three times the capacity, beside 5,000 cheap commands/s | The goodput was 0 to 25%, against 95% without the commands. A quarter of the calls ended as `unknown`. |

**Cause.** Admission used an estimate: the waiting calls times one cost per call. That cost came from the latest groups, so cheap calls hid seconds of slow ones, and the log thread
published no estimate while it ran a group. Nothing checked a deadline after admission, so expired queries still ran.

**Fix.** [Fair admission](../fair-admission.md), which also has the cost. The first script now runs 43 queries and refuses the other 457 as `not_executed`; the longest gap is 0.4 s. In the second, the goodput is 99% and no call is `unknown`.

**Tests.** `QueriesDoNotRunAfterTheirDeadline` and `OverloadWithCheapAndSlowOperationsIsRefusedEarly` of `BusyLogThreadTest`.
