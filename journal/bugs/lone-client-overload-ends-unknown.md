# A single client's overload of large requests ends every call as unknown

**Found by** a model tester. One client sent 45 requests/s of 4 MB, with a timeout of 1 s, over a link of 1 Gbit/s that carries 29. Only the first 38 or 39 of 406 calls succeeded.
366 or 367 ended as `timeout` and `unknown`, and none was refused. `crpc-ledger load` shows it too: 468 of 540 calls of 1 MB at 250 Mbit/s.

**Cause.** Each request started when its predecessor expired, too late to finish. `LoadShedder` saw a large request only when that took its slot, and not during
its wait in the `TransferSet`. It also counted no timeout of a partly sent request. The server saw one transfer at a time, and since 21162fc refused no lone
transfer. The release refuses those, so it has 9 unknown calls, but only 5.7 calls/s.

**Fix.** The transfers of a connection have an overload detector, which counts their late failures. In an overload, an untransmitted request that has spent half of its
timeout is shed, if the last one in the queue has not and has a later deadline. The overload ends when the connection has no transfer.
The server also [refuses a request that is about to time out](lone-transfer-ends-unknown.md). The tester's script now gives 26.5 calls/s and no unknown call.

A sweep in virtual time drew 1,300 scenarios: 1 to 8 clients, 0.5 to 5 times the capacity, 20 KB to 7 MB in either or both directions, round trips of up to 20 ms, four patterns of arrival,
loss, deferred handlers, pauses, and a second kind of call. These are the means in percent of the link's capacity, with [the new order of responses](response-waits-behind-started-request.md):

| | Succeeded | `unknown` | Ran and timed out |
|---|---|---|---|
| Before | 54.0 | 26.4 | 17.2 |
| After | 65.2 | 1.8 | 12.2 |

**Cost.** In an overload, a request can be shed although its second half would have sufficed. About 3% of the scenarios lost over 8 points in some figure, in single runs, and 27% gained
that much goodput. The largest losses are overloads with large messages in both directions, or with a second kind of call.

**Limit.** Requests that each need over half of their timeout still start too late in an overload. Most are then refused, and the goodput stays low.

**Failed attempt.** The first version used the detectors of the connection and the session. Its means were as good, but by its rules the shed calls of feasible bursts
would prolong an overload, and calls with short timeouts would get feasible uploads shed.

**Tests.** `LargeMessageOverload.LoneClientKeepsItsGoodputInAnOverloadOfRequests`. `FeasibleBurstsOfRequestsFailNoCallAfterAnOverload` and
`RequestsWithShortTimeoutsDoNotShedFeasibleUploads` guard against shedding too much.
