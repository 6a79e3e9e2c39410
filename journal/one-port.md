# One port for all server threads

Each further thread had its own ephemeral port, so behind a published port most clients timed out.

## Steering

`SO_REUSEPORT` alone hashes the source address, which moves a connection to another thread when NAT rebinds, and cannot assign by
load. A classic BPF program steers by the header's thread index instead. HELLO keeps the first version's layout, in which that byte
belongs to the key id. All handshakes would then reach one thread, and one blocked handler would stop them, so the program
picks a random socket for a HELLO. The receiving thread passes it on in-process; a second round trip would have been simpler, but slower.

Answers to a server thread's own outgoing calls cannot be steered, since WELCOME and RESET carry no client thread index. Those
connections use a further socket, which costs such a thread one `epoll_wait` per poll.

## Assignment

Three scores were rejected on paper, because 600 clients connect within one measurement interval:

- the lowest utilization sends the whole burst to one thread;
- a share of the total rate gives no connection to the thread that happened to get the first one;
- tiers of busy and idle threads send a burst to the one thread just below the threshold.

The chosen score is utilization above 25%, plus 1/64 per connection, and each assignment adds the mean load of a connection
until the next measurement. `ThreadBalancerTest` has these cases.

## Cost

A shared 32-vCPU AMD EPYC virtual machine. One thread echoed 1,000 bytes between two transports on loopback, switching variants
every 1,000 round trips, 200 times:

| Server socket | Round trip | Median ratio (quartiles) |
|---|---|---|
| Specific address | 12.04 us | 1 |
| Group of 12 | 12.22 us | 1.016 (1.009 to 1.025) |
| Wildcard, with `IP_PKTINFO` both ways | 12.47 us | 1.040 (1.031 to 1.048) |
| Both | 12.69 us | 1.055 (1.044 to 1.065) |

A server on a specific address uses no `IP_PKTINFO`. On a wildcard it also replaced the netlink lookup behind `owns_address`.

Saturated `fleet` without replication, on two server and two client threads with busy polling, ran alternately on commits 8bd6758 and
e30608c, 14 times for 1.5 s. The median ratio was 1.01, but single pairs ranged from 0.57 to 1.51 on the busy machine. That run cannot resolve
3%; the echo above is the better bound.
