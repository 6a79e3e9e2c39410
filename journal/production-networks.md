# Gateways, sandboxes, the MTU cache and DSCP

Each problem was reproduced on a real kernel (Linux 7.3, network namespaces), under qemu-user 7.2 or under gVisor 20221219.

## Dead gateways

**Problem.** The [send buffer guard](udp-transport.md) compared destinations with the unresolved neighbors, but for a routed
destination the neighbor is its gateway. With six dead gateways and buffers of 212,992 B, the datagram to a live peer was lost in
round 30 of 300, over IPv4 and IPv6 (`KernelGateway`). Now none is.

**Decision.** While over a quarter of the buffer is in use and some neighbor is unresolved, the guard asks the kernel for the next hop
of each flow (`RTM_GETROUTE`), and keeps the answer for 20 ms. The query has the source, the ports and the traffic class, so it follows
policy routing and the ECMP hash. A neighbor is now an IP with its interface, because unnumbered links all use a gateway such as `fe80::1`.
A healthy socket does no more than before.

Not built: dumping the routing table and matching prefixes would repeat the kernel's rules and hash. A socket per destination
would cost a server a descriptor per client.

**Limit.** A hop that dies while another is blocked is noticed only at the next refresh, and can fill the buffer in those 20 ms.

## gVisor and qemu-user

| Cause | Effect | Fix |
|---|---|---|
| qemu-user refuses `SO_ATTACH_REUSEPORT_CBPF` | The server did not start. | A warning. The kernel hashes flows, and the sockets forward, as they do after GRO. |
| gVisor honors `SO_REUSEPORT` only before `bind` | "Address already in use" | The server closes its exclusive socket, and binds all with the option. |
| qemu-user returns 0 from a `recvmsg` without an iovec, and does not make the call | The loop that empties the error queue never ended. | A buffer of one byte. |
| gVisor accepts `setsockopt` for UDP options that it does not have | GSO was assumed. | GSO is detected with `getsockopt`. |

Between the close and the next bind the port is free, and two servers that both passed the exclusive bind would share it. So a server
takes a lock, an abstract Unix socket named after the port, while it still has the exclusive socket, and keeps it until it has bound
again. The second fails at the lock or at its own exclusive bind. Linux never takes this path.

Not built: one kernel socket for all threads needs no lock. But if all read it, every datagram wakes every thread and a connection's
datagrams are reordered, and if one reads it, one blocked handler stops the whole server.

## The kernel's path MTU cache

**Problem.** After an ICMP message the kernel keeps the lower MTU for 600 s. It refused larger probes (`IP_PMTUDISC_DO`), and the search took
its upper limit from the same cache. 30 s after a link went from 1,280 back to 1,500, both directions were still at 1,280.

**Decision.** Sockets use `IP_PMTUDISC_PROBE`, which sets DF and ignores the cache. The cached value is still the starting size, and still applies at
once after an ICMP message. Only the search every 10 s goes up to the configured MTU: the route's (`RTM_F_FIB_MATCH`), or else the
interface's. Remembering the highest value seen would have needed no netlink, but fails for a connection that starts while the cache is low.

**Costs.** Two route queries per active connection every 10 s. A path that stays small gets that search too. A server no longer enforces
the `mtu` of its own route: its datagrams follow what the client's search finds.

## IPv6 `local` routes

`IPV6_PKTINFO` with a source that no interface has fails with `EINVAL`, unless the socket has `IP_FREEBIND`; IPv4 needs nothing. A wildcard
server now sets it. The first refused source address of each socket is logged.

## DSCP

One value per endpoint, set on its sockets, so a send costs nothing more.

A second value for transfers would be one control message per batch, but it is not cheap for the protocol, and was not built or measured. Small
calls and transfers share a connection's packet numbers, round-trip time and congestion window. A priority queue lets one class overtake the other, and a
packet that 64 others overtake counts as lost. It becomes cheap if transfers get a connection of their own. Until then a second `Client` does that.

## GRO

`KernelGro` is the reproduction: veth, a `gro_flush_timeout` of 20 us, and two names for one server with four threads. It needs root, because a user
namespace may not set that timeout. With forwarding disabled, 131 of about 1,000 datagrams were dropped at the wrong socket. With it, none is.

`KernelRoute.ThreadSendsNoResetForACoalescedDatagramOfAnotherThread` expected silence for a datagram of an unknown connection that was merged into another
socket's batch. That datagram is now forwarded, and its own socket rightly resets it. The replacement merges every datagram of a live connection behind
one for another socket, and expects the answer and no reset.

`KernelAddress.EveryThreadServesThroughOnePublishedPort` expected a handler run on each thread, which stealing does not promise: under ASan, with six copies on
two cores, it failed 34 of 90 runs. It now expects a connection on each home thread, and failed none of 90.
