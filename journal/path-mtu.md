# Path MTU discovery

With a fixed datagram size, a link of 1,450 bytes let almost no pipelined call through, and so did a path that drops GSO batches.
All 22 `KernelMtu` cases failed before this work. Figures are from a shared 32-vCPU AMD EPYC virtual machine.

## When to probe

| Option | Result |
|---|---|
| Confirm both directions during the handshake | Not built. 9 KB per connection is 2.7 MB for an incast of 300 new clients, or 86 ms at 250 Mbit/s. |
| Start at 1,200 and search upward, as RFC 8899 does | Not built. Every connection on a healthy network would pay for a search. |
| Start at the route's MTU; search after three lossy round trips | Built. Ten waves of 300 senders sent 23.3 MB instead of 17.4, with 9,076 queue drops instead of 6,205. Two waves missed their limit, by 1.0 and 3.6 ms. |
| The same, but a delivered packet of the lost size or GSO property clears the suspicion | Only the first wave was late, with 3 of 2,400 calls. |
| The same after four lossy round trips (chosen) | No wave was late. This threshold was chosen on that test. |

The wrong guess was that a leaky loss score alone would be rare enough: congestion is exactly when it fills. The client does not
know the size of a lost reply, so the server's direction has no such disproof. Its searches are limited to one in 250 ms.

A count of consecutive losses of the same bytes was rejected by reasoning. On a path that drops GSO batches, the window shrinks until
single datagrams pass, so nothing is lost many times.

Probes have no timer. They leave ahead of an ordinary batch, and the ack of a later packet gives the verdict, so an outage
cannot shrink the size and an idle connection sends nothing. The single datagram is probed before the GSO pair, because the
two fail independently.

## Result

`crpc-ledger load --depth 32 --seconds 2 --busy-poll` across two routers in network namespaces, in thousands of calls/s; three
alternating runs, none with a failed call:

| Link between the routers | Runs |
|---|---|
| 1,500 | 795, 813, 959 |
| 1,450 with ICMP; without | 882, 823, 788; 796, 789, 782 |
| 1,280 with ICMP; without | 1,000, 820, 789; 806, 809, 790 |
| Drops GSO batches | 351, 333, 351 |
| 1,500 with `--no-offload` | 373, 355, 304 |

Repeated after the congestion controller was replaced, on a busier machine: 1,003, 892 and 686 at 1,500; 785, 646 and 894 at 1,280
with ICMP; 770, 713 and 796 without.

In simulation, the first echo of 1,300 bytes through a silent link of 1,280 took 65 round trips, because each direction waited for
its own losses. It takes 37 now that one direction's fallback also applies to the other.

A search from 9,000 down to exactly 1,400 took 38 probes and 9 ms on loopback. Calls ran at 1,200 from the third probe on.

## A bug that unequal sizes exposed

A batch could always ask for one datagram of replies, but measured that by the client's own size. With 1,400 toward the server, 9,000
back and a window under 18 KB, a pull was rounded down to zero fragments and the connection spun until the timeout. It showed in about
one run in 40 on two contended cores, and in none of 500 simulated runs of the same calls. The connection dump gave it away:
`congestion_window` with no bytes in flight.

## The lowest size

The floor was 528 bytes, from an MTU of 576. But one ICMP message can lower a Linux route to 552 for ten minutes, after which every
full datagram failed with EMSGSIZE. The floor is now 524.
