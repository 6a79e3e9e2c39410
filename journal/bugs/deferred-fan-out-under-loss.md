# Copies do not cover the outcomes of deferred calls

[Fixed](../fan-out-redundancy.md). Found by a model tester. Not a regression.

**Symptom.** At 1% loss each way, a loop that awaits one call of 32 B to each of 16 to 32 servers keeps 65 to 79% of its rate on an idle path of 2 to 5 ms,
if the handlers are deferred or run on the worker pool. With inline handlers it keeps 90% or more.

**Cause.** The copy of a request arrives while its handler runs, so `repeat_answer` has no outcome to repeat. The outcome leaves once, and its loss needs a POLL.

**Test.** `RandomLoss.FanOutToDeferredHandlersKeepsItsRateUnderLoss`.
