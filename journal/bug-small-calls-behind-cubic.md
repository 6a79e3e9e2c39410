# Small calls fail behind a CUBIC queue

**Found by** a model tester. 31,000 calls/s, 7% of the link, share a 1 MB queue at 1 Gbit/s with eight CUBIC flows. In 2 of 9 trials, 10 and 21% failed.

**Cause.** Not isolated. The suspect is an RTT probe that measures too low a delay floor while the queue happens to be short.

**Status.** Open, and without a test. In virtual time no call failed beside 4 to 16 CUBIC flows, at up to 70,000 calls/s, with stalls of either host, or
behind a foreign queue that empties for 10 to 100 ms. `bench/run coexistence/small-cubic` shows it on real sockets.
