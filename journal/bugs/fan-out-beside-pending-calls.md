# Unrelated open calls disable the copies of a fan-out

[Fixed](../fan-out-redundancy.md). Found by a model tester. Not a regression.

**Symptom.** At 1% loss each way, a loop that awaits one call of 32 B to each of 16 or 24 servers keeps 63 to 71% of its rate on an idle path of 5 ms,
if its `Client` also has 40 or 60 calls that wait for a slow handler. With 20 it keeps 95%.

**Cause.** `FanOutDetector::record_sent_calls` requires a burst to have over a third of `slots_in_use`. That count includes pending calls, which use neither the link nor the processor.

**Test.** `RandomLoss.FanOutBesidePendingCallsKeepsItsRateUnderLoss`.
