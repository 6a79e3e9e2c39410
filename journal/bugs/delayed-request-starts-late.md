# A request that the network delays starts after its deadline

Now a limit that the manual states, with its test in the suite `DocumentedLimitOfDeadlines`. The rest of this entry is from when it was open.

**Found by** a model review of the documents. One page said that a late call never starts, and another that a delayed request can. The first sentence was then
narrowed to lateness in the server, and a second model review objected that this weakened a promise.

**How it shows.** The network holds a request beyond its timeout, loses or delays the cancellation too, and then delivers the request. The handler runs. The call has
ended as `timeout` and `unknown`, and resolves as `executed`, so no outcome is false.

**Cause.** A request states its remaining time. The server measures only the wait since its kernel received the datagram.

**Why it is open.** No datagram of a client refers to the server's clock or acknowledges a packet of the server, so the server cannot tell a delayed request from one that was sent later. These
options were compared on paper, and none was built:

| Option | Why it was rejected |
|---|---|
| A deadline as a time of day | A clock error of one timeout refuses every call. |
| A send time in each packet, against the smallest offset so far | It changes the wire. A longer route, clock drift or a suspended client looks like a delay, and gets timely calls refused. |

**Test.** `KnownIssueDelayedRequestTest.RequestThatTheNetworkDelaysDoesNotStartLate`, an expected failure.
