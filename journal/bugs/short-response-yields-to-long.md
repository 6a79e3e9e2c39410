# A response yielded for its whole timeout to one with a longer timeout

**Found by** a model tester. A response with a timeout of 1 s yielded to one with 8 s. It ended as `timeout`/`executed` in 14 of 15 trials, although the link had
recovered or the other client was dead. Commit 5f3382d serves it.

**Cause.** [Responses yield](response-burst.md) for a quarter of the prioritized response's timeout, which can exceed their own.

**Fix.** No response yields while a prioritized one has a timeout of over 1.25 times its own. The tester's script now succeeds in 4 of 4 trials.

**Cost.** While such a response is prioritized, a burst with shorter timeouts shares the link equally, as in 5f3382d.

**Test.** `PullOverload.ResponseDoesNotYieldToOneWithALongerTimeout`.
