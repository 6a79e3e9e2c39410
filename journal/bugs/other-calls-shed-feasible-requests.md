# Late requests of one session got feasible ones of another shed

**Found by** a model tester, as a regression of 7ea45f8. Beside an overload of `kLow` requests, 19 to 24 of 99 `kHigh` requests in feasible bursts were shed, against 2 before.
Beside requests with a timeout of 100 ms, 4 or 5 of about 39 uploads with one of 5 s were shed, against none.

**Cause.** All transfers of a connection share `LoadShedder::transfer_detector_`. `CallExchange::shed_late_transfers` sheds the first untransmitted request,
which has the highest priority, for the sake of the last one, which has the lowest.

**Fix.** A request is shed only for the sake of one with its own priority, and only if its timeout is at most twice the median of the late ones.
Both conditions narrow the rule, towards the first release, which shed no such request.

**Cost.** In an overload with very different timeouts on one connection, the requests with the long ones are sent however late they are.

**Tests.** `TransferShedding.LateRequestsOfALowPriorityShedNoneOfAHighPriority` (18 failures before) and `LateRequestsWithShortTimeoutsShedNoneWithALongTimeout` (5 before, now none).

## The first fix was incomplete

A model tester still lost 12 of 60 `kHigh` requests, because any younger one of that priority counted as gaining. The median also caused a regression: frequent late calls with short timeouts held it down,
so 12 to 16 of 72 possible uploads succeeded in an overload of their own.

A request is now shed only if one of its priority, with at least half of its timeout, was itself late within that timeout. The scripts lose no `kHigh` request, and finish 63 to 69 uploads.
The tests are `LateRequestsOfALowPriorityShedNoneOfSeveralHighPriorityFlows` and `RequestsWithShortTimeoutsKeepTheGoodputOfOverloadedUploads`.
