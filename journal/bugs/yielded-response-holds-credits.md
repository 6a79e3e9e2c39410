# Large responses did not recover with little response memory

**Found by** the chaos run `api` with seed 13202 ([chaos harness](../chaos-harness.md#open)). A model tester suggested the cause, by reading.

**Symptom.** After the last fault, a client with 3 MiB of response memory finished neither of two responses of up to 4 MB within 3 s, and its other transfers slowed down.

**Cause.** When a server is silent, its responses yield their memory and go behind those that already wait for it. Their ranges in flight were then lost, and lost bytes
hold their credits until they are pulled again, which needs the memory. The response that got the memory first thus had only the credit of its slot: one fragment per
round trip, about 500 bytes on that run's path. Every other transfer of the session had the same, and every other connection waited for that memory.

**Fix.** A response without memory keeps no lost ranges. Its bytes become unsent again, so its credits return as its ranges settle. That also covers an allowance
that arrives without memory.

**Cost.** None. The run's record does not show its credits, so that it failed for this reason is an inference from its symptoms.

**Test.** `ResponseMemoryTest.YieldedResponseLeavesItsCreditsToTheNextOne`.
