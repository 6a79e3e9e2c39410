# Two routes to one server doubled a session's slots

**Found by** the model that built [balancing](../balancing.md), and independently by `tests/chaos/run api --seed 3`, which reported `slots_exceeded` in one of four complete runs.

**Symptom.** A balanced session with 4 slots had 8 calls on a server that its name lists under two addresses, as a dual-stack host name does. Promise 3 allows 4 on each server.
A session with the default policy needed no second address of the server: it sent calls to the standby's member while the primary failed, and then moved there itself.
In the failed record, calls that had been queued for 360 ms ran on the same server as newer ones of their session, and after them. Tests in virtual time showed 7 calls on 4 slots.

The server's limits held: it saw two connections, as from two clients. The session only got two shares of what the server divides by connection.

**Cause.** `AddressBalancer` has one member session for each address, and each member counted its slots by itself.

**Rejected.** Ranking a member last once its server's incarnation equals another's comes too late: the calls that were queued during the handshake leave when it ends.
One `SlotUsage` for all members with equal incarnations, where a freed slot wakes each of them, would change the path of every small call.

**Fix.** At each WELCOME that changes a member's server, `AddressBalancer::assign_servers` lets one member take slots on that server: the owner, or else the one with the best rank.
Its limit excludes what the others still hold there. Their share can only fall, so the balancer's check every 10 ms suffices to return it, and the path of a small call is unchanged.
Shared credits are summed over the members when a transfer takes one.

**Cost.** A retry no longer takes a second path to the server that the owner uses.

**Streams.** Those of a balanced session still had the owner's slots, beside those of the members. The owner now joins the members once a stream has connected it, and so takes the calls
of its server, as under the ordered policy. Its queued calls move like any member's, except those of streams. It gets no call once its server has left the name.
Putting streams on a member instead would have ended them at a DNS change. A model tester found a use after free in the first version:
the members outlive their owner by one poll, in which a WELCOME made the balancer read it. They now leave the balancer when the owner is destroyed.

**Tests.** `SharedServerTest` and `BalancedStreamTest`.

`crpc-simulate --routing` now balances some sessions on every third seed, and 6,000 fresh seeds pass. It checks promises 1 and 2; the simulator that checks slots on the wire opens no balanced session.
