# Small calls fail behind a CUBIC queue

**Found by** a model tester. 31,000 calls/s, 7% of the link, share a 1 MB queue at 1 Gbit/s with eight CUBIC flows. In 2 of 9 trials, 10 and 21% failed.

**Cause.** A trace of a failing trial shows a delay of 3 to 8 ms that falls below 1 ms in nearly every RTT probe. The floor therefore stays at 0.5 to 1.3 ms, the flow takes the
rest for its own queue, and its window of 25 KB carries half of the calls. Its backlog keeps it cwnd-limited, so it never takes the delay that it sees as a provisional floor.

The queue does empty: `tc` showed 0 to 630 packets in a failing trial, and a steady 360 to 600 in three others. The TCP senders got a third as many acks in the failing one. Why
the dips coincide with the probes is not known. All processes and the emulated link share one machine's processors.

A second trace, of a trial that failed 13%, showed the same dips, and rounds at 20 to 29 MB/s between long stretches at 7 MB/s.

**Fix.** A queue of the flow's own keeps the link busy, so its rate cannot fall far below what it has reached before. `detect_cross_traffic` takes the delay as a provisional floor if it is over
1 ms above the floor, the flow is at its target, and all cwnd-limited flows together have under half of this flow's peak rate. The peak covers at least 64 KB, because a shorter burst also passes
a token bucket. It is reset at each use, so a link that has really become slower is misjudged once.

The tester's script failed in its second trial in both runs before the fix (4 and 13% of the calls). With it, 15 of 15 trials had no failure.

**Cost.** 24 bytes per flow. By design, after a link has slowed to under half of its rate and under about 136 Mbit/s, small calls may queue about 46 KB instead of 17 KB until their next RTT probe.

**Failed attempt.** Comparing only the flow's own rate with its peak took each flow that joined for cross traffic. 14 staggered senders then filled a buffer of 1.8 MB and lost 4.2% instead of nothing
(`crpc-simulate-control link --seed 19`). Loss at a small window was rejected as a sign, because it also comes from a shallow queue.

**Test.** `CrossTraffic.SmallCallsSucceedBehindAQueueThatEmptiesDuringRttProbes` injects such a queue. Simulated CUBIC flows do not show the bug, and neither does that queue without a backlog.

**Fixed [later](../path-changes.md#an-incast-behind-other-traffic).** Over 12 cwnd-limited flows count as an incast, which has no provisional floor. 16 clients with 100,000 calls/s get half of that in virtual time:
`KnownIssue.IncastSucceedsBehindAQueueThatEmptiesDuringRttProbes`. No fix was tried for them.
