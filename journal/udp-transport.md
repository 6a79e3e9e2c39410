# The UDP transport under kernel errors and limits

[socket-api.md](socket-api.md) has the choice of system calls and the machine.

## Dead hosts fill the send buffer

**Problem.** All peers share one socket. The first version relied on leaving `IP_RECVERR` off to isolate them, and
a loopback test with a closed port passed. That is not enough for a dead *host* in the local subnet. The kernel holds
datagrams for 3 s while ARP is unanswered, and charges them to the socket. Handshakes and probes to a few such hosts
fill the send buffer, and sends to live peers fail.

**Measurement.** A network namespace with a veth subnet in which no host answers. `crpc-ledger load` sends 200
calls/s for 5 s to one live server and to each dead address, with a 200 ms timeout. The table has the live
server's failed calls, of about 1,000, in three alternating runs. The builds differ only in `SendBufferGuard`.

| Dead hosts | `socket_buffer_bytes` | Without the guard | With the guard |
|---|---|---|---|
| 1 | 212,992 | 0, 0, 0 | 0, 0, 0 |
| 8 | 212,992 | 153, 169, 155 | 0, 0, 0 |
| 40 | 212,992 | 878, 882, 889 | 0, 0, 0 |
| 200 | 212,992 | 966, 989, 989 | 0, 0, 0 |
| 200 | 4,194,304 | 379, 384, 369 | 0, 0, 0 |

**Options.** A larger buffer only moves the limit (last row) and needs a sysctl. Three options were rejected
without being built:

- A second socket after `EAGAIN` changes the source port.
- Throttling after `EAGAIN` is too late, because the full buffer stays full for up to 3 s.
- Throttling every silent peer also delays new peers and the return of a restarted one.

**Decision.** After each eighth of the buffer size that it sends, the transport reads `SIOCOUTQ`. If over a quarter
is in use, it reads the neighbor table through netlink, at most every 20 ms, and drops trains to the hosts that are
unresolved. With 4 MB buffers a healthy socket pays one `ioctl` per megabyte.

**Limits.** Hosts behind an unresolved *gateway* were not recognized at first ([since fixed](production-networks.md)). A process that may not open a netlink socket
behaves as without the guard.

## Send errors

`sendmmsg` stops at the first failing message and discards its error. The sender calls it again from that message
to learn the error, drops that train and continues.

A train that fails with `EIO`, `EINVAL` or `EMSGSIZE` is sent again as single datagrams. GSO is turned off only
if all of them succeed: `EINVAL` also results from one bad destination, which must not slow the others.

The first version dropped the whole train on `EMSGSIZE`. A test with real calls, which dropped oversized trains
whole, showed the flaw. After a large response timed out, a small call on that connection failed too, even with a
20 s timeout. The server keeps repeating the large response's first fragment, and the small response is the tail of
that train. Sending the tail alone fixed it.

## Receive buffers

With GRO any message may have 64 KB, so 32 messages need 2 MB, or 10 GB for 5,000 endpoints. The buffers are an
anonymous mapping without huge pages, and only pages that the kernel writes become resident. Over 5,000 transports,
each had 8 KB resident when idle and 12 KB after a datagram. Send headers are on the stack.

Message sizes are unknown before the call. A fixed limit of 4 messages would bound a batch at 256 KB, but costs 260
to 280 ns per message at saturation. So the limit doubles from 4 to 32 while batches are full, and shrinks to what
256 KB holds at the last batch's mean size. One batch can exceed that, when a backlog of small messages is followed
directly by a backlog of full trains.

## Arrival times

The kernel stamps datagrams with the realtime clock. Subtracting the stamp from the current realtime would turn a
forward clock step into queueing delay. `TimestampConverter` keeps the clock offset from before and after a step, and
takes the latest interpretation that is not in the future. It reads two clocks per non-empty batch and none on an
empty poll.

## Fault injection

A packet filter drops a GSO train whole, so loss per datagram is injected after the receive call. Loss splits a
train into views of the same buffer. The wrapper costs under 50 ns per undropped message.

If every datagram of a batch is dropped, an empty result would tell the endpoint that the socket is drained, and
reading until one survives would be unbounded. The batch then has one train without bytes.
