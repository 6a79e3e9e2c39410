# Short calls and short-lived sessions never failed over

**Found by** a model tester. The release behaves the same.

**How it showed.** The first of two addresses was dead. A session with a timeout of 2 ms failed all of 399 calls in 5 s. A program that opened a session for each call, with a timeout of 100 ms, failed all of 34.

**Cause.** Only repeated HELLOs drive the route search, and a handshake closed once no call was queued. A peer without sessions and connections was then erased, with its search and its route.

**Fix.** If the name has another address, an unanswered handshake continues without calls until 1 s of silence. A peer that has left its first address is kept for 1 s after its last session, as a connection is.
The two programs now succeed after 51 and 375 ms.

**Cost.** Up to 1 s of HELLOs and route probes after the last call, and perhaps a connection that no call uses. A call in that time joins the handshake's backoff. A client that has had no session of the name for 1 s starts at the first address again.

**Open.** A name with one address keeps the old rule, so that a large fleet sends a dead server no more HELLOs than before. In the simulator, calls with a timeout of 1 ms therefore never leave a dropped flow:
`KnownIssueShortTimeoutTest.CallsToASingleAddressLeaveADroppedFlow`. The rule was not tried for such names, because their next call would then wait for the backoff after every restart.

**Tests.** `VerificationTest.CallsThatEndBeforeTheRouteSearchReachTheSecondAddress` and `RouteSearchWithoutCallsEndsAndItsRouteExpires`.
