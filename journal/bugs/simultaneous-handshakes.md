# Drops lasted for seconds after simultaneous handshakes

**Found by** a model developer ([server identity](../server-identity.md)). 300 clients with a service name of 64 bytes, or 400 without one, connect together
through 100 Mbit/s and a 64 KB queue. About 14% of the datagrams are then dropped for over 3 s.

**Cause.** Every sender takes its first round-trip sample behind the full queue: its base is 4 to 5 ms of a round trip of 5.2 ms. It sees no queue, so it takes up to 20%
loss for random. An RTT probe would correct the base, but the first comes only after about 4 s.

**Fix.** Until it has joined an RTT probe, a sender of small calls in an incast, with under three datagrams in the network, counts its whole round trip as queue. Loss then slows
it from 4% on. In virtual time the drops fell from 16% to 1.7% of the calls, and no call fails after the first 0.1 s. The bug did not show on real sockets,
with 400 clients in one process: 1.1% were dropped before, and 0.75% after.

**Cost.** None measured: at 6% random loss, 30 to 300 senders kept their rates on round trips of 20 us to 4 ms.

**Failed attempts.** Letting an accelerating flow join its first probe, which an unfinished earlier attempt also did, changed nothing within 3 s. Nor did counting every lossy sender
of an incast as cwnd-limited. With the rule limited to 16 rounds, the drops returned.

**Test.** `Incast.DropsEndAfterSimultaneousHandshakesWithALongServiceName`.
