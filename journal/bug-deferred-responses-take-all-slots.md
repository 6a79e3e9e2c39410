# The responses of deferred large requests took every slot

**Found by** a model tester, after [those requests got added slots](bug-deferred-large-requests-block-session.md). 200 requests of 3 KB with responses of 1 MB blocked their session's small calls for up to 280 ms.

**Cause.** A call lost its added slot when its response began, so 200 calls held 32 slots.

**Fix.** A large request keeps its added slot until its response has arrived. Further large requests still wait for those responses.

**Rejected.** Doing the same for small requests would let a session make the server retain 1,024 large responses. Their responses still hold the session's slots, as in the release.

**Test.** `LargeMessageOverload.ResponsesOfDeferredCallsLeaveSlotsToSmallCalls`.
