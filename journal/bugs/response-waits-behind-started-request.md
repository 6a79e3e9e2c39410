# A response waits behind a started request

**Found by** a model tester. Four clients made 100 evenly paced calls/s with requests of 1 MB and responses of 200 KB, on a link that carries 29. None succeeded after 3 s,
and 165 to 198 ran but timed out. With responses of 64 B, or with `transfer_set.cc` from before 1d7fe79, 11 to 15 calls/s succeed.
That commit reopened [an earlier bug](responses-wait-behind-requests.md), whose test has Poisson arrivals and still passes.

**Cause.** A response passed only untransmitted requests of twice its size. In an overload the next request has sent a few KB
when the response is announced, so the response waited for the rest of it. Its call had no time for that, because it had
[started just before its deadline](lone-client-overload-ends-unknown.md). The release has the bug too.

**Fix.** Late requests are shed. A response also passes the request of a later call, by submission time and deadline, if that is untransmitted or twice as large.
The tester's script now gives 28.5 calls/s, and 2 calls that ran and timed out.

**Cost.** A started request pauses for the smaller responses of earlier calls.

**Failed attempts.** Passing every request raised the unknown outcomes in overloads of responses from 1.8 to 4.4% of the capacity, in virtual time.
Without the comparison of the deadlines, requests with a timeout of 100 ms waited for responses with one of 1 s: in one scenario 1.5% of them succeeded instead of 40%.

**Tests.** `LargeMessageOverload.ResponsesDoNotWaitBehindAStartedRequest` and `EquallyLargeResponsesDoNotWaitBehindAnOverloadOfRequests`.
`ResponsesOfLaterCallsDoNotStarveARequest` guards against passing too much.
