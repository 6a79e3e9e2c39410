# Open: late requests of one session get feasible ones of another shed

**Found by** a model tester, as a regression of 7ea45f8. Beside an overload of `kLow` requests, 19 to 24 of 99 `kHigh` requests in feasible bursts were shed, against 2 before.
Beside requests with a timeout of 100 ms, 4 or 5 of about 39 uploads with one of 5 s were shed, against none.

**Cause.** All transfers of a connection share `LoadShedder::transfer_detector_`. `CallExchange::shed_late_transfers` sheds the first untransmitted request,
which has the highest priority, for the sake of the last one, which has the lowest.

**Test.** `KnownIssue.LateRequestsOfALowPriorityShedNoneOfAHighPriority`, an expected failure.
