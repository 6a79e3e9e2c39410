# Small calls fail behind a CUBIC queue

**Found by** a model tester. 31,000 calls/s, 7% of the link, share a 1 MB queue at 1 Gbit/s with eight CUBIC flows. In 2 of 9 trials, 10 and 21% failed.

**Cause.** A trace of a failing trial shows a delay of 3 to 8 ms that falls below 1 ms in nearly every RTT probe. The floor therefore stays at 0.5 to 1.3 ms, the flow takes the
rest for its own queue, and its window of 25 KB carries half of the calls. Its backlog keeps it cwnd-limited, so it never takes the delay that it sees as a provisional floor.

The queue does empty: `tc` showed 0 to 630 packets in a failing trial, and a steady 360 to 600 in three others. The TCP senders got a third as many acks in the failing one. Why
the dips coincide with the probes is not known. All processes and the emulated link share one machine's processors.

**Status.** Open; no fix was written. From the sender, the trace looks like its own queue: that also drains within 15 ms at two thirds of the rate, and returns at once. Two signs
were considered and rejected. A burst that is delivered faster than the mean rate also passes a token bucket that the flow does saturate. Loss at a small window also comes from a shallow queue. A probe that raises
the rate would tell the cases apart, and is a new control law.

**Test.** `KnownIssue.SmallCallsSucceedBehindAQueueThatEmptiesDuringRttProbes` injects such a queue. Simulated CUBIC flows do not show the bug, and neither does that queue without a backlog.
`bench/run coexistence/small-cubic` shows it on real sockets.
