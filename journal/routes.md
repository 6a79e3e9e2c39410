# Addresses that change

A connection was bound to the addresses of its handshake. After NAT rebinding no call succeeded until `give_up_timeout`, and the
client's own probes kept a stale conntrack entry alive for ever. The options below were weighed by reasoning; only the chosen ones
were built. The last section has their recovery times.

**Following a client.** QUIC switches at once and meters what it sends until the address is validated. Here only challenges go to a
new address. That costs two round trips per rebinding, but needs no accounting where replies are written, and a copied datagram
with another source diverts nothing.

**A new source port.** Rebinding the main socket would move every healthy connection too, possibly to other backends. A socket per
peer would take 400 descriptors in an outage, so silent peers share each round's new port. `get_socket_descriptor` cannot signal
those sockets. Returning an epoll descriptor from it would tax every datagram, so `get_next_deadline` polls them for such callers.

**What to send on a new route.** Data would draw a RESET from another backend while the old one may only be paused. A HELLO that
asks for the incarnation cannot. A server that returns answers on all routes at once, so the first answer must not decide:
the current route gets three more attempts.

**Pinned sessions** fail when a paused server is replaced. The first test expected them to wait instead. But a client cannot tell
that pause from a death, after which a waiting session would never learn that it must resynchronize.

**ICMP.** `IP_RECVERR` had been left off, because one peer's error fails the next send to any other. Enabling it only on the probing
sockets would explain nothing for the first 250 ms. It is now on everywhere, and a failed send is repeated after the error queue is read.

**Drains** waited for every client's CLOSE, so one crashed client cost the whole timeout. Ending at once when no outcome is
unacknowledged would give a live client that lost one notice an unknown outcome for its next call. 100 ms covers five notices. With
an unacknowledged outcome the wait is 2 s: a client that is cut off for longer loses that outcome, as it did at the timeout.

## Recovery times

From the change to the next successful call, in four network namespaces on a 32-vCPU AMD EPYC virtual machine.
`network_test --gtest_output=json` records them as `wait_ms`.

| Change | Time |
|---|---|
| NAT changes or expires the client's mapping | Under 1 ms |
| One flow is dropped, or a conntrack entry is stale | 0.3 to 0.4 s |
| The backend behind an address is replaced | 0.3 to 0.4 s |
| A name has several addresses, or gets a new one | 0.6 s |
