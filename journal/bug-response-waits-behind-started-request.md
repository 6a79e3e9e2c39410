# A response waits behind a started request

**Found by** a model tester. Four clients made 100 evenly paced calls/s with requests of 1 MB and responses of 200 KB, on a link that carries 29. None succeeded after 3 s,
and 165 to 198 ran but timed out. With responses of 64 B, or with `transfer_set.cc` from before 1d7fe79, 11 to 15 calls/s succeed.
That commit reopened [an earlier bug](bug-responses-wait-behind-requests.md), whose test has Poisson arrivals and still passes.

**Cause.** A response passes only untransmitted requests (`src/core/client/transfer_set.cc:93`). In an overload the next request has sent a few KB
when the response is announced, so the response waits for the rest of it. Passing started requests too
restored 12.8 calls/s in one run; its effect on an overload of responses was not measured.

**Test.** `KnownIssue.ResponsesDoNotWaitBehindAStartedRequest`, an expected failure.
