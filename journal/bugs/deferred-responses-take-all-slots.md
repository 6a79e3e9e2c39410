# The responses of deferred large requests took every slot

**Found by** a model tester, after [those requests got added slots](deferred-large-requests-block-session.md). 200 requests of 3 KB with responses of 1 MB blocked their session's small calls for up to 280 ms.

**Cause.** A call lost its added slot when its response began, so 200 calls held 32 slots.

**Fix.** A first one let such a request keep its added slot until its response had arrived. The added slots were then removed altogether.

**Test.** `DeferredBurst.ResponsesOfDeferredCallsLeaveSlotsToSmallCalls`.
