# Cancelling a retried call and then destroying a busy `Client` crashed

**Found by** a model tester (`cancel-then-destroy-client-crashes`).

**Symptom.** SIGSEGV in 45 of 50 runs, with default options.

**Cause.** The cancellation waited behind the calls in the ring. The thread ran it after its last poll, when there was no current endpoint whose timer it could cancel. Every callback of that phase had the same gap.

**Fix.** The ring is drained inside a poll scope.

**Cost.** None.

**Tests.** `ClientDestructionTest.CancellationOfACallInBackoffWaitsBehindAFullRing`. `ShutdownStressTest` and `CApiTest.ShutdownUnderLoadCompletesEveryCall` close and destroy the public objects in a random
order under load. The first crashes without this fix and [the next](stream-write-during-client-destruction-crashes.md).
