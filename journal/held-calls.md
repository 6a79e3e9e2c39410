# Held calls

**Problem.** A replicated call is answered after its commit. The server could wait in two ways: move the `ServerCall`, which costs an object and a side-table entry per call,
or withhold a response that the handler already knew. Both sent PENDING first, so each batch cost a second datagram. That datagram was the main cost of [the earlier replication](replication.md).
Both also escaped congestion control, because the client's packet was acknowledged before its responses existed.

**Decision.** A held call stays in the sequence window, as an admitted call without an answer. Its record is one element of a ring per socket. The ack of its packet waits in
a queue of the connection, and leaves with the answers. To answer, the socket's thread resumes the call in the same `InlineCall` that ran its handler, so responses in place,
large responses, failures and exceptions need no code of their own. A call that waits for 5 ms becomes an ordinary deferred call. Withheld responses are held calls whose
answer is stored in advance; their runs in the side table are deleted.

| Question | Options | Choice |
|---|---|---|
| How the ack states the wait | A field of every ack header; a frame | The frame HOLD. Two more bytes in every header would shrink every fragment, for a value that is usually zero. |
| What the round-trip estimate contains | Only the network and the queue, with a second estimator for the wait; all three | All three. The PTO, the shedding of late calls and the control round need the whole time. The delay-based law and the 3 ms server window see only the network and the queue. |
| Which wait HOLD states | That of the acknowledged packet; the longest of the reply | The longest. If a probe is the largest packet, its own wait is short, and the PTO would never grow to the commit time. |
| When PENDING is sent | At the client's first probe; after a multiple of the mean wait; after a fixed time | A fixed 5 ms. It exceeds a commit across zones, and bounds the delay of the connection's other acks. The first two were considered and not built. |
| How a deposed primary gives up | A final `outcome_unknown`; forget the connection; CLOSE | CLOSE. A final answer would end the resolution, and a RESET needs a probe and is doubted for several more. |

**What the client has acknowledged.** The watermark passes a call at PENDING, and a large request at RECEIVING, before it has even run. The acknowledged sequence is therefore the
watermark, lowered to the first side-table entry that was held or is still arriving. Entries of other deferred calls do not count, so a handler that runs for an hour frees completion records as usual.

## Results

In virtual time, with commits of 30 us, 300 us and 4 ms, 100 batches take exactly 100 datagrams each way. Pipelined batches beside inline calls and transfers cause no retransmission.
300 clients that offer 80,000 withheld calls/s to a link for 54,000 now get over 45,000, with under 1% unknown; that was an expected failure.

On loopback, one busy-polling server thread echoed 64 B to eight closed-loop client threads, and committed withheld responses every 200 us. Cells are thousand calls/s: the median and
the worst of seven alternating runs of 2 s, on an idle 32-vCPU EPYC virtual machine. The new build also has protocol 3 and 64-bit method ids.

| Connections x calls in flight | Handler | 5dc1139 | New |
|---|---|---|---|
| 128 x 8 | Inline | 1,122 (832) | 1,154 (1,060) |
| 32 x 200 | Inline | 8,455 (8,213) | 8,663 (7,217) |
| 128 x 8 | Withheld | 966 (846) | 932 (863) |
| 32 x 200 | Withheld | 7,165 (5,161) | 5,671 (5,206) |

**Wrong guess: withheld responses would get faster here.** They did not. By the code, a saturated server already held its PENDING for the batch delay, which outlasted this commit.
The saved datagram matters where the commit takes longer than that delay; that case was measured only in virtual time. With deep batches, resuming each call costs about 35 ns more than
copying a stored run did. The first version reached 4,050 there: copying a record into the ring stalled store forwarding, and each answer looked up its method twice.

## What failed

- **The first version was silent while it held an ack.** A client that had never seen a wait sent three probes, took the server for silent, and queued its inline calls for up to 5 ms.
  A test of socket stealing showed it. The server now answers a probe with HOLD and no ack, which resets the client's count of probes.
- **CLOSE crashed the client** in one of 20,000 simulator seeds: a further datagram settled byte ranges of calls that had already failed. A closed connection now ignores datagrams.
- **Wrong guess: one snapshot of the ack per connection suffices.** An ack covers 64 packets, and a transfer beside held calls sends more than that during a commit. Acks therefore queue, and merge only within one mask.

## Limits

A replica's call that delays no other ack now [waits for 50 ms](datagrams-per-call.md#slow-commits).

- After an overload behind a queue as long as the timeout, the goodput of withheld calls returns, but 3 to 4% of them still failed on three of eight seeds. The cause was not traced.
- A transfer on the same connection gets its acks only as held calls are answered, so a slow commit lowers its rate.
- A burst of held calls is not sent twice on a lossy path, because its round trip exceeds twice the base.
- A large, timed or observed call, and one whose method declares `max_response_bytes`, is deferred at once.

## Runs of held calls

Deep batches of withheld responses were 21% slower than in 5dc1139. The profile was flat: each call wrote a record of 56 bytes, ran a handler to be answered, and updated six counters and the backlog's meter.
One record now describes up to 64 consecutive calls, with a bit for each. Withheld responses are written straight into the reply, and accounted for by run.

Cells are the server's nanoseconds per call, with clients and server on one thread: the first decile of about 3,000 rounds, in the best of three runs on a busy machine.

| Connections x calls in flight | 5dc1139 | A record per call | Runs | Runs, answered together |
|---|---|---|---|---|
| 8 x 200 | 58 | 84 | 74 | 63 |
| 32 x 8 | 289 | 317 | 308 | 297 |

An inline call takes 41 and 42 ns in the first shape.
