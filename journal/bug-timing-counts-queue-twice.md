# The timing of an untransmitted call counted its wait twice

**Found by** a model tester.

**Symptom.** A timed transfer had a slot, but timed out before its first transmission. `CallTiming::get_total` was 400 ms for a call of 200 ms, and half of it blamed the network or was unattributed.

**Cause.** `DelayRecorder::complete_timing` attributed the latency as for a transmitted call, and `CallQueues` then counted all of it as `queued`.

**Fix.** `complete_timing` skips an untransmitted call. The script now reports 200 ms. Only timed calls reach that code.

**Test.** `ObservabilityTest.UntransmittedTransferCountsItsWaitOnce`.
