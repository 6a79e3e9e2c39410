# One short round trip started a probe storm

Found in the measurement on 1,000 machines, where 1% loss cost 18 to 25% of the rate and [probes rose](../fleet.md#the-rate-under-loss-on-20-machines) from 0.5% of the calls to 5%.
The suspect was the server's overtaking. **Those machines were not measured again,** so it is not shown that this fix removes their miss.
On [500 machines](../where-the-time-goes.md#loss-on-a-fleet) it removes the probes, but they cost only 4 to 6% there.

## How it shows on one machine

1,080 clients keep 12 calls each in flight to one saturated server, in virtual time, on a path of 1.1 ms with 1 ms of jitter each way. Without jitter nothing shows.
On real sockets the probes appear when a busy loop shares the server's core (16 calls each, handlers of 3 us, 1% loss, runs of 3 s).

| Build | Virtual time: calls/s at 1% loss | Probes per call | Real sockets: probes per call |
|---|---|---|---|
| f66760e | 46,000, or 76% of its loss-free rate | 7.3% | 0.02 to 0.8% |
| 5f3382d | 47,500, or 84% | 6.5% | |
| The first fix for [burst loops](burst-loop-under-loss.md), with the server of 5f3382d | 45,200 | 7.7% | 1.1 to 2.5% |
| That, without any overtaking | 44,900 | 7.7% | 0.4 to 2.0% |
| That, with overtaking and the fixed charge per packet from before 9d8b842 | | | 1.4 to 1.5% |
| This fix | 59,200, or 97% | 0.6% | 0.3 to 0.5% |

The real rates varied by a fifth between equal runs, and show nothing. 37f6cba acts only on connections with a transfer, and these loads have none.
So the storm needs neither commit. f66760e has it in virtual time but hardly on real sockets; that difference is not explained.

## Cause

`RttEstimator` restarts from a sample that is over eight times shorter than the smoothed round trip, to forget a stall quickly. A saturated server's queue of
100 ms is briefly empty during an RTT probe, and a batch that overtakes it is as fast. One such sample cut the PTO to a few milliseconds. When the queue was back,
each client added several probes to it: in a trace they were 80% of the server's batches, and the queue grew to 500 ms. Clients that had waited then counted as sparse flows and overtook.

## Fix

The smoothed round trip still restarts at once, so shedding and congestion control recover as before. The variation covers the earlier round trip until the short one has lasted for that long.

**Cost.** Directly after a long queue ends, the loss of a last packet waits for the old PTO, which is limited to a quarter of the call's timeout or 32 ms.
`crpc-simulate-control` met its targets in 233 of 240 scenarios before and after, on 30 seeds that were not used for tuning.

## Failed attempts

Counting the active connections over the queue's delay instead of 100 ms, so that fewer count as sparse flows, left the probes unchanged.
The slow mode of `sparse/saturated` appeared in 1 of 11 short runs before the fix and in 0 of 8 after it, which is too few to show that it is gone.

## Tests

`SaturatedServerUnderLoss.ManyClientsSendFewProbes`, `RttEstimator.KeepsItsTimeoutAfterABriefCollapse` and `RttEstimator.FollowsALastingCollapse` in `control_test`.
