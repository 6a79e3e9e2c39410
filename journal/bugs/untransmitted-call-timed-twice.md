# The timing of an untransmitted call was twice its latency

**Found by** a model tester. The release behaves the same.

**How it showed.** A transfer timed out after 200 ms behind another one. Its `CallTiming` added up to 400 ms, and blamed the network.

**Cause.** It had a slot, so `DelayRecorder` attributed its whole latency as for a transmitted call. `CallQueues` then set `queued` to that latency too.

**Fix.** The timing of an untransmitted call consists of `queued` alone.

**Cost.** None.

**Test.** `TimingTest.UntransmittedTransferHasOnlyQueueTime`.
