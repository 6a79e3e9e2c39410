# A few timeouts brought back the failure cost of an earlier outage

**Found by** a model tester, as a gap in [the expiry of that cost](backlog-expires-early.md). The release is not affected.

**Symptom.** 760 calls timed out with callbacks of 100 us. 5 s later another server paused for 0.6 s, and 20 calls with empty callbacks timed out.
About 5,900 of 12,000 other calls then got `queue_full`, below every queue limit.

**Cause.** `ExpiryLimiter` measures the cost in samples of 256 failures. The cost expired after 1 s, but an incomplete sample did not. The later
failures completed it, and so published the old cost again.

**Fix.** A sample expires like the cost. It takes one comparison per group of failures.

**Test.** `BacklogExpiryTest.FastCallbacksCompleteNoSampleOfAnEarlierOutage`.
