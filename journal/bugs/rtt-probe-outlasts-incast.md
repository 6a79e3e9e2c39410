# An RTT probe outlasted the incast that had made it long

**Found by** `crpc-simulate --replication --seed 9100101` at 14d3f2a: a backup lagged for over a second after the last fault.

**Cause.** After a partition, the backup's load report had a mean rate of 3 KB/s and a share of 0.009. The primary's new connection took the interval of one datagram at that rate for the
length of a round: 190 ms, on a path of 2 ms. The report was correct 50 ms later, but three rules kept the error:

- An RTT probe lasts four of the longest rounds since the previous one, here 830 ms, and a window does not grow in it.
- The length of a round is not updated during a probe.
- Outside an incast the period starts at 4 ms and doubles, so the next probe followed after one round.

The window thus doubled once per 0.6 to 0.8 s, from 1,850 bytes.

**Fix.** When the share of a flow that has seen an incast exceeds a quarter, its probe ends and its round is the round trip again. With such a share the interval between datagrams
does not count as a round at all, because the queue target holds a datagram of each flow.

| Time to a window of 100 KB after a lossy incast of 40 ms to 2 s, 53 lengths | |
|---|---|
| Before | over 500 ms in 49, at most 2,236 ms |
| After | 90 to 104 ms |

**Rejected without a trial.** Ending a probe whenever the round becomes much shorter: a probe empties the queue, so that also describes every correct one.

**The rule that a paused flow is idle.** Seed 9100863, which failed without that rule, had the same probes of 500 ms, from the flow's own rate of one opening per 25 ms. It now passes without the rule.
The rule still discards the loss rate of the outage, which slows a window's growth: 60 queued calls finish 23 ms after the first with it, and 54 ms without.

**Tests.** `RttProbe.EndsWithTheIncastThatHasMadeItLong`, and `LossDuringAnOutageDoesNotSlowTheBacklog` with the seeded bug `paused-flow-is-busy`.
