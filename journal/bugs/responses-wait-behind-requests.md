# Responses waited behind an overload of requests

**Found by** a model tester. Four clients made 100 calls/s with requests of 1 MB and responses of 200 KB, on a full-duplex link that carries 29. At most one succeeded in 8 s; with responses of 64 B, about 150.
In virtual time the goodput only halves.

**Cause.** `TransferSet::start_pull` put a pull behind all pushes of its rank, so an executed call's response waited for every queued request.

**Fix.** A pull goes ahead of the untransmitted requests of its rank that are at least twice as large, at most one per KiB of its response.

**Failed attempts.** The first fix passed all transfers of younger calls. On real sockets, 147 to 159 calls of a 6 s run succeeded instead of 65 to 79, but another model tester found two regressions:

| Load | Before | First fix | Only untransmitted requests | Now |
|---|---|---|---|---|
| 1 MB each way, overloaded responses: `unknown` calls of 1,500 | 4 to 15 | 161 to 240 | 51 to 78 | 11 |
| 5,344 concurrent responses of 2,000 B: calls/s | 270,000 | 13,000, as each searched the whole list | | the script passes |

**Limit.** A response of over half the size of the queued requests still waited behind them, until [a later fix](response-waits-behind-started-request.md). With 1 MB each way, the first fix had served 12 to 16 calls/s of 29.

**Tests.** `LargeMessageOverload.ResponsesDoNotWaitBehindAnOverloadOfRequests` and `OverloadOfResponsesLeavesFewEquallyLargeRequestsUnknown`. Only the script shows the quadratic search.
