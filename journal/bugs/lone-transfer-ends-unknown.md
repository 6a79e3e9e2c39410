# A lone large request beside slow inline calls ends as `unknown`

**Found by** a model tester, from the lead of another.

**Symptom.** A session keeps 32 inline calls of 700 us and one request of 4 MiB in flight, with a timeout of 1 s. Every such request ends as `timeout` and `unknown`. The release runs none either,
but refuses them as `not_executed`.

**Cause.** A server [no longer refuses its only transfer](only-transfer-refused.md). The transfer is probably slow because each of its round trips waits behind 22 ms of handlers; that was not isolated.

**Fix.** The server measures a request's rate over the last quarter of its timeout. In the last eighth it refuses the request if its rest needs over four times that rate.
The tester's script now ends all six large requests as `not_executed`, as the release does. They still do not succeed beside such handlers.

**Cost.** A request whose path recovers only in the last eighth of its timeout can be refused. A narrow miss on a long path can still end as `unknown`.

**Failed attempts.** Allowing the backlog's rule for a lone transfer in the last eighth needs an overload at the server. With eight clients that shed their excess at 1% loss,
11 to 20% of the capacity then ended as `unknown`. Comparing the rates without the factor of four refused a request whose window was still growing, and failed
`LongPath.TransferFinishesUnderDelayThatItDoesNotCause`.

**Test.** `TransferShareTest.LargeRequestBesideSlowInlineCallsSucceedsOrIsRefused`.
