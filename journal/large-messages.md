# Messages of more than one datagram

## Problem

`bench/run bulk --peers` gave 14 to 22 Gbit/s against TCP's 22 to 50. An echo of 1,500 B took 25 us against 14 us for 1,300 B,
and less than half the calls per second.

A vCPU of the test machine (AMD EPYC, virtual) runs at full or half speed in phases, so separate runs differ by 2x. Commit
29f1f3b therefore switches between two variants every 8.4 ms inside one run. A gain below is the ratio of adjacent periods:
the median of about 40 pairs, and in brackets their 10th percentile. "Requests" and "responses" are one-way streams of
`crpc-ledger`; "echo" is `crpc-bench-api`.

## Where the time goes

| Share of the core | Sender of 64 KB responses, saturated | Receiver of 4 MB responses, after the changes |
|---|---|---|
| Kernel | 61%: 53% in the send, which zeroes pages (11%) and runs loopback's receive path (15%) | 48%, of which 11% copies and much is idle polling |
| AES-GCM | 21% | 19% |
| Copy between message and plaintext | 6% | 2% |
| Protocol and application | 10% | 13% |
| The benchmark's verification | | 13% |

The sender is the limit. Without any copy or protocol it would be 1.2 times as fast, and unencrypted TCP is 1.3 to 2.4 times
as fast. Passing TCP needs a cheaper kernel send, not a cheaper library.

## Kept

| Change | Case | Gain |
|---|---|---|
| No train for releases that are not due. Admitting a large request sent the previous RELEASE alone, just before the fragment that implies it. A histogram of train lengths showed it: half of all trains had one datagram | echo, 1 x 1,500 B | 1.45 (1.43) |
| | echo, 1 x 4 KB | 1.35 (1.34) |
| | echo, 64 x 1,500 B | 1.15 (1.14) |
| | 64 KB requests | 1.16 (1.12) |
| Prefetch the reassembly buffer three fragments ahead. The profile had charged these store misses to `open_packet` | 4 MB requests | 1.18 (1.11) |
| | 4 MB responses | 1.26 (1.20) |
| | 64 KB, either direction | 1.00 (0.95) |
| Pack short last fragments together, because a train pads every datagram to the longest | echo, 64 x 1,500 B | 1.31 (1.25) |
| | echo, 32 x 2,001 B | 1.13 (1.01) |
| | echo, 128 x 3,001 B | 1.15 (1.10) |

The server also no longer holds its reply to more than 16 packets. With the next train, a held reply exceeded the 64 packets of
an echo header, and the client resent fragments that had arrived: 52 in a simulation of 16 deferred requests of 200 KB, and
now none. A loss-free stream of 512 KB requests resent 0.85% (worst 2.9%) and now 0.00% in each of 15 runs; its rate did not
change (0.99 in 25 pairs of separate runs).

## Dropped

| Option | Result |
|---|---|
| Scatter-gather GCM, straight from the message | In a microbenchmark, 145 ns per datagram against 135 for copy and seal (197 against 177 on a slower core) |
| Seal in place; align the buffers to 64 bytes | 134 against 135 ns; 111 against 112 ns without the copy |
| Answer and pull after each received train, not after the batch | 0.94 to 1.03 in four streams |
| Receive one long train per system call | 0.97 to 1.01 |
| Prefetch distance of 1 or 8 fragments | 0.97 to 1.00; 0.92 to 1.00 |
| Four trains in flight, not three | 1.02 to 1.04. Six gave 1.01 for requests and 1.06 to 1.14 for responses. They would queue ahead of other clients' small calls |
| Pull the first 16 fragments of a long response early | echo, 1 x 64 KB: 0.98 (0.91) |
| A first train of 24 fragments, so that the receiver starts sooner | echo, 1 x 64 KB: 1.02 (0.86) |
| Huge pages for large buffers | 4 MB responses in six pairs of runs: 13.8 (worst 11.6) against 16.4 (11.6) Gbit/s |

Wrong guesses: that the two user-space copies were the main cost, and that the two ends mostly waited for each other.

## Result

Alternating separate runs of ab190ec and 976844b: the median of 15 to 20, and in brackets the worst.

| Case | Before | After |
|---|---|---|
| echo, 1 x 1,500 B, calls/s | 39k (30k), p50 24.7 us | 54k (46k), p50 17.3 us |
| echo, 64 x 1,500 B, calls/s | 318k (210k) | 430k (318k) |
| echo, 64 x 64 KB, calls/s | 11.0k (7.7k) | 12.8k (9.3k) |
| 64 KB requests, Gbit/s | 18.2 (11.2) | 22.3 (13.5) |
| 512 KB requests | 15.7 (11.2) | 20.8 (13.2) |
| 4 MB requests | 10.1 (7.7) | 12.1 (9.7) |
| 64 KB responses | 15.9 (10.8) | 17.2 (12.3) |
| 512 KB responses | 15.5 (10.8) | 18.1 (12.2) |
| 4 MB responses | 20.1 (10.7) | 19.8 (14.1) |

The prefetch's gain on 4 MB responses did not show in the median of this series. Against TCP the six streams reach 0.42 to 0.76
(medians of three runs), so that target is missed. At 1% loss five of them kept more than 80% and one kept 65%, but three runs
cannot separate that from the machine's variation: another kept 130%.

# Protocol 2

## Problem and bound

The target is 1.5 times the rate of 1249c1d, and protocol 2 started at 0.95 to 1.12. Below, builds take turns of 50 ms on the
same two vCPUs for 0.4 to 0.8 s each, with busy polling at MTU 1,500. The machine was heavily loaded, so ratios repeat only
within about 5%. A list gives every run.

A program that only seals from a message, sends GSO batches, opens them into a message and acks each batch reached 1.45, 1.44
(64 KB), 1.49 and 1.56 (4 MB) times 1249c1d. It verifies nothing and has 1,440 message bytes per datagram instead of 1,398. The
target therefore equals the roofline of plain sockets and leaves nothing for a protocol.

| Share of the core, after the first two changes below | Client that pushes 64 KB | Client that pulls 4 MB |
|---|---|---|
| Kernel | 50% (9% zeroes pages) | 33% (10% copies) |
| AES-GCM | 29% | 22% |
| Copy between message and plaintext | 3%; up to 10% from a 4 MB message | 3% |
| Protocol, prefetching and application | 18% | 27% |
| The ledger's verification | | 15% |

The client is the limit in both directions. Timestamps around the system calls gave 20 to 30 us per batch, of which the send
takes 9 to 12, reading an ack 1.5 to 2, and sending one PULL 5.5.

## Kept

| Change | Case | Gain by itself |
|---|---|---|
| Write a batch's PUSH frames in one loop, with one credit update | 64 KB and 4 MB requests | 1.05, 1.02 |
| Settle a run of acked pushes at once | the same | 1.03, 1.02 |
| Six batches in flight for a server's only client | 64 KB, 512 KB and 4 MB responses | 0.93, 1.03, 1.02 |
| With six batches, several PULL packets in one GSO batch | the same | 1.17, 1.11, 1.07 |
| Build the PUSH frame in place; copying it stalled store forwarding (2% of the profile) | requests | 0.98 to 1.01: none |
| A push does not count against the burst limit of its allowance | one 64 KB call each way, 2 ms round trip | p50 4.46 to 2.42 ms |

Neither pull change helps alone: with three batches, the second gave 0.96 and 0.99. A client that is the bottleneck read all
three batches at once, sent a PULL for each, and waited for the first reply. A server with other active connections keeps the
limit of three, because bulk queues ahead of their small calls, so its clients do not get this gain on short paths.

## Dropped

Nanoseconds per datagram in a microbenchmark that alternates the variants:

| Variant | 256 KB of messages | 16 MB, best prefetch distance |
|---|---|---|
| Seal straight from the message, without a frame header (the bound) | 132 | 222 |
| Copy the batch, then seal (kept) | 161 | 259 |
| Copy each datagram just before sealing it | 155 | 240 |
| Incremental GCM over the frame header and then the message | 171 | 252 |
| Open straight into the message (the bound) | 132 | 198 |
| Open, then copy (kept) | 150 | 242 |

Both copies are thus about 5% of a datagram's 600 ns. Opening into the message would have to predict the offset before
authentication and restore the bytes under the frame header; it was not built.

| Option | Result |
|---|---|
| Copy each fragment just before it is sealed (the commit of that name) | 0.97 to 1.07, median 1.01 of 16 |
| Huge pages for large buffers | 0.95, 0.99 |
| Prefetch distance of 16 KB instead of 4 KB | 0.96, 1.01 |
| Prefetch in the ledger's verification | 0.91, 1.00 |
| One GSO batch for the acks of several received batches, with six or eight in flight | 0.99 to 1.05 |
| Read one batch per system call | 1.01, 1.02 |
| No congestion window and no pacing | 0.96 to 1.04, so the controller is not the limit |

Wrong guess, for the second time: that the copies are the main cost. Not tried: frame headers as associated data, which would
remove both copies but expose offsets and method ids, and a second thread for the send.

## Result

Against 1249c1d, median (worst) of three. The target is missed. 1% loss kept 87% or more in each of the 18 runs; in an
earlier series, with compilers on the same vCPUs, one run kept 78%.

| | 64 KB | 512 KB | 4 MB |
|---|---|---|---|
| Requests | 1.00 (0.98) | 1.01 (0.99) | 1.00 (0.96) |
| Responses | 1.24 (1.21) | 1.07 (1.01) | 1.08 (1.04) |

The p99 of 20,000 small calls/s beside 4 MB messages, median of five separate runs of 0.6 s:

| Beside | 1249c1d | Before these changes | After |
|---|---|---|---|
| Requests | 203 us | 160 us | 162 us |
| Responses | 221 us | 225 us | 225 us |

## One call per datagram

With one 32 B call in flight, p50 is 2.0 to 2.8 us above the UDP echo in alternating turns (3.9 and 5.1 us in the separate runs of
`bench/run latency`), and 0.3 to 0.4 us above 1249c1d. Each side spends 1.0 to 1.3 us between its receive and its send, and no
function on that path has more than 1% of the profile. Nothing was changed.

In `sparse`, the kernel is 75 to 79% of the server's profile and 98% of the echo's, which predicts 0.77 to 0.80 of the echo's rate.
The cipher and its key expansion are 7%. Prefetching each connection's retained answers removed the largest other entry
(`forget_sequences`, 3%), but three client cores cannot saturate the server, so the effect on the rate is not measured. Slowing the
server with competing processes does not work as a substitute: the ratios varied by 25% between runs.

# Protocol 3

## Problem and bound

Against the release 5dc1139, one call of 64 KB took 17% longer, and 4 MB messages were 3 to 6% slower. The target for 4 MB requests is 1.2 times the release; a
bare encrypted program reaches 1.3. Below, builds alternate in runs of 0.1 to 0.2 s on the same two vCPUs, and a gain is the median ratio of 7 to 13 rounds. Ratios repeat within about 5%.

A log of every system call's time and size showed that the sender of requests is the limit on a fast host (AMD family 26). After the changes, a batch of 44 datagrams takes it 19 us:

| Part | us |
|---|---|
| The send, with page zeroing and loopback's receive path | 7.4 |
| AES-GCM | 4.4 |
| Copy and prefetch | 1.7 |
| Reading the ack | 1.4 |
| Protocol and event loop | 4 |

The receiver needs 14 us, and 3 more to verify. Without any protocol or ack, the sender would be 1.4 times as fast; removing half of both would give 1.15.

## Kept

| Change | Case | Gain by itself |
|---|---|---|
| Prefetch the next batch into the L1 cache. With the hint for L2, the copy still missed, and took up to a quarter of the sender | A microbenchmark with 16 MB of messages | 225 to 160 ns per datagram; nothing alone in the whole program |
| Prefetch a received datagram only if its batch was postponed | 4 MB requests, with the former | 1.05 |
| The acks of all batches of one read share a send | 4 MB requests | 1.06 |
| A message of two batches is divided evenly, so both ends work at once | One call of 64 KB each way | 0.90 of the time |
| The reply to a server's only client continues after a full batch | 64 KB responses | 0.94 to between 0.95 and 1.02 of the release |
| Timing a pull sends no PENDING | 4 KB responses of a deferring handler | 0.80 to 1.05 of the release |

The last two regressions had one cause. To [measure a pull's time](transfer-time-share.md), the server ended its reply after each received batch. That sent short batches, and PENDING for calls that were
about to finish. Those lost their allowances and needed pulls, which did the same to the next batch. The count of fragments per call, 5 instead of 4, gave it away.
No single cause of the slower 64 KB call was found: its system calls were those of the release.

## Dropped

| Option | Result |
|---|---|
| One ack for two batches, with the [flag for delayed acks](isolation-by-cause.md) on a batch's last datagram | 0.95 to 1.01 on both hosts |
| Two batches per poll; and both options | 0.98 to 1.02; 0.98 to 1.07 |
| Copy each fragment just before sealing it | 149 against 160 ns in the microbenchmark, or 2% of the sender. The server may free a response before its reply is sealed |
| Incremental GCM from the message | 163 against 160 ns |
| Open straight into the message | 126 against 150 ns, on the end that is not the limit |

## Result

**The target is missed.** Ratios to the release; a range spans several series. The fast host also compiled. The slow one was idle, has half the rate, and ran before the last change above.

| Case | Fast host | Slow host |
|---|---|---|
| 4 MB requests; at 1% loss | 1.05 to 1.14; 1.06 to 1.09 | 0.98; 1.02 |
| 4 MB responses; at 1% loss | 1.02 to 1.06; 1.03 | 1.00; 0.94 |
| 512 KB requests; responses | 0.99; 1.03 | 0.98; 0.97 |
| 64 KB requests; responses | 1.00; 1.02 | 0.99; 0.95 |
| 4 KB requests; responses | 0.98; 1.05 | 0.89; 0.93 |
| Time of one call of 64 KB; of 4 KB | 0.92 to 0.96; 1.03 | 0.88; 1.04 |

The slow host was not profiled.
