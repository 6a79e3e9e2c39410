# An overload of requests beside a stream ends as `unknown`

Since fixed: `OverloadOfRequestsBesideABacklogLeavesFewUnknown` passes. The rest of this entry is from when it was open.

**Found by** a model tester. A client sent 45 requests/s of 400 KB over a link that carries 28, beside a backlogged stream. Of about 350 calls, 1 to 3 succeeded and 143 to 154 ended as `unknown`.
Without the stream, 227 to 229 succeeded and none was unknown. The release has the bug too.

**Probable cause.** Requests wait for a slot for nearly half of their timeout, so the last untransmitted one is usually late too. `CallExchange::shed_late_transfers` then sheds nothing,
and each request starts just before its deadline.

**Test.** `KnownIssue.OverloadOfRequestsBesideABacklogLeavesFewUnknown`, an expected failure.
