# Payments: the failover simulation could deny a standby its start delay

**Found by** a model tester, with 60 seeds.

**How it showed.** `ResultsAreFinalAndExplainTheBalancesAcrossFailovers` exceeded its 1,000 promotion attempts on seeds 18 and 31, only in the variant with the start delay.

**Cause.** The test. It crashes a process every 40 datagrams, and its own attempts send about 30% of them. In the two failures the standby lived about 150 ms on average,
and never longer than 620 ms. It must accept no stream for 500 ms, and its primary retries every 100 ms. So any attempt limit fails on some seed.

**Fix.** The limit, the seeds and the first 900 attempts are unchanged. In that variant, the shard's two processes do not crash during the last 100 attempts. Loss and the other crashes continue.
With that exemption from attempt 20 on, 300 seeds passed, and none of 894 sampled promotions needed over 59 further attempts.

**Test.** `RestartedStandbyIsPromotableOneReconnectionAfterItsStartDelay` adds an exact bound of 610 ms, which the random test never checked.

**Cost.** None; the example is unchanged.

**Rejected.** A shorter delay lets an old primary confirm transfers. Less traffic or an earlier retry only makes the failure rarer.
