# Benchmark method

## Problem

Most targets are ratios: to a bare UDP echo, to TCP and to gRPC. A weak peer or a lenient search would meet
them without making crpc any faster. The machine adds its own error: one TCP configuration gave medians of
10.6M and 15.9M calls/s three minutes apart. So rows run alternately, and only rows of one table are compared.

Figures here are medians of three 1 s runs unless stated, on 4 vCPUs of a shared AMD EPYC virtual machine
(one for the server), Linux 7.3, loopback at MTU 1,500. crpc's figures are from before its tuning.

## The echo

| Variant | Result | Kept |
|---|---|---|
| Reply from a second socket, against the same one | 156k against 173k datagrams/s; repeated with five runs, 171k against 162k | No: within the noise, and it rules out connected client sockets |
| `IP_PMTUDISC_DO`, against the default | 156k against 164k | Yes, because crpc sets it; the expected gain did not show |
| 8 datagrams in flight per socket, against 2 | 162k against 156k | No: 2 saturate the server |
| When idle, `recvmmsg` for 1 message, against 32 | p50 11.1 us against 10.6 us | No |
| When idle, `recvmsg` and `sendto` (five runs) | p50 10.6 us against 10.9 us | Yes |

## TCP

Responses are in request order, so a frame has a 4-byte header and no call id. Bulk chunks are read directly
into the reassembly buffer and verified while they are in the cache.

| 4 MB requests, Gbit/s | CUBIC | BBR |
|---|---|---|
| 64 KB chunks | 20.1 | 18.1 |
| 256 KB chunks | 23.0 | 22.3 |
| 1 MB chunks | 26.6 | 9.7 |
| 256 KB chunks, 1% loss, `rto_min` 5 ms | 12.1 | 14.1 |

Small calls did not differ (2.73M against 2.72M calls/s at 4 x 32). The runner selects CUBIC, which is also
Linux's default, with 1 MB chunks for throughput and 64 KB beside small calls.

In `fleet`, replication has a connection of its own. The first version sent its chunks as fast as possible,
which made TCP look worse than it is: at 500k calls/s without loss, p99 was 4.0 ms, against 1.9 ms with no
replication. One chunk per 700 us write interval gives 2.1 to 2.3 ms. Write intervals of 0, 400 and 700 us
gave p99 6.8, 3.5 and 4.0 ms in that first version, so targets use the better of 400 and 700 us.

`rto_min` 5 ms raises 4 x 32 at 1% loss from 34k to 336k calls/s. Its p99 is 19 ms, not 5 ms; this kernel's
timer tick is 4 ms. Both rows are printed. The 50x target refers to the default.

## TLS

A payments service would not run plaintext, so the TCP ledger also speaks TLS 1.3 (OpenSSL 3.0, AES-128-GCM, the
cluster key as a pre-shared key). OpenSSL reads and writes memory through a small BIO. One `send` and one `recv`
then carry any number of records, as in plaintext, and an idle poll never enters OpenSSL. Chunks are encrypted
from the message and decrypted into it. A socket BIO and kernel TLS were not tried.

Medians of three runs of 0.7 s on a loaded machine:

| | Plaintext | TLS |
|---|---|---|
| `fleet`, saturated and loss-free, calls/s | 2.34M | 1.02M |
| 7 x 1,024, calls/s | 29.5M | 13.6M |
| 4 x 32, calls/s | 3.57M | 2.37M |
| 4 MB requests, Gbit/s | 22.2 | 9.0 |
| One call, p50 | 15.5 us | 18.9 us |

In a profile of the saturated server with the small calls of `fleet`, libcrypto has 35% of the samples, the kernel
27%, the ledger 22%, libc 12% and libssl 4%. So most of the loss is OpenSSL 3.0's cipher, which is slower than
crpc's ([packet-protection.md](packet-protection.md)); a part of crpc's lead over TLS is due to that library.
Chunks of 16 KB, 64 KB, 256 KB and 1 MB gave 5.7, 7.8, 6.8 and 7.1 Gbit/s in another series, so TLS uses 64 KB.

## gRPC

It uses raw byte buffers, the minimal filter stack, and channels on existing sockets; these were not measured
separately. Polling the server's completion queue instead of blocking lowered the unloaded p50 from 61 us to
36 us and left the rate alone (49.5k against 47.5k calls/s). A wrong guess was that Abseil's deadlock detection
slows Debian's build: 49.5k with it switched off and 58.1k without that call, with worst runs of 46k and 47k.

## The account table in closed loops

TCP at 7 x 1,024 served 30.7M calls/s with 10,000 accounts, 18.5M with 1M and 15.9M with 10M. With a large
table the benchmark measures the handler's cache misses, which would also flatter crpc's ratio to TCP. So only
the scenarios derived from `fleet` use 10M accounts, and `dense` prints both sizes.

## The rate search, which the area replaced

Bisection from zero assumes that the tail grows with the load. It does not. In single runs, TCP with `rto_min`
5 ms had p99 5.3 ms at 10k calls/s and 1.8 ms at 100k; loss-free crpc had 9.2 ms at 650k and 1.8 ms at 800k.
The search therefore starts at half the closed-loop rate, moves in steps of 1.45 until the outcome changes, and
bisects to 5%. Later runs start 10% above the previous result. It never repeats a failed trial. The result is
the highest rate that held, not a promise about every lower rate; the sweep shows those.

The first lower limit, 3% of the closed-loop rate, was too high: crpc saturated at up to 2.8M calls/s and held
the SLO at 73k. It is now 1.5%.

"Replication keeps up" is a limit on chunk latency, twice the time that the stream allows for a 4 MB chunk.
Only about 24 chunks finish in a second, and a healthy 400 Mbit/s stream measured 413 to 427 Mbit/s.

No peer held the SLO at 1% loss. "A p99 that the peer can hold" is 1.5 times the lowest p99 that any peer shows
at 10% or 40% of its closed-loop rate (2.2 ms in one run). A looser limit favours TCP, which served 1M calls/s at
p99 5.3 ms, so `fleet` also prints the saturated rates and the sweep.

## The area

The search above (last in commit 1249c1d) gave 600k and 200k calls/s for one build. Each step is one pass or fail, a
vCPU halves its speed in phases, and one slow phase sends the search down for good. The area counts the share of
100 ms windows within the SLO at each of a fixed series of rates, so a slow phase costs only its own windows.
Builds alternate at every rate.

As a check, 1249c1d ran against itself for eight rounds (147 s) while other cores compiled. Both areas were 560k.
That they agree to three digits is chance: the worst single rounds were 300k and 460k, so one round is no result.

| Rate | 100k | 300k | 500k | 700k | 900k | 1.1M | 1.3M |
|---|---|---|---|---|---|---|---|
| First row | 99% | 69% | 51% | 31% | 22% | 6% | 1% |
| Second row | 94% | 74% | 54% | 35% | 11% | 12% | 0% |

The first version ended a curve after any two rates without a good window. On shared CPUs that happened at 100k
and 300k, which gave an area of zero, while other curves had good windows at 500k after none at 300k. A curve now
has at least five rates.

## Loss within one run

With separate runs of 0.5 s for the two rates, 1% loss appeared to keep 94% to 120% of the rate in the five shapes.
With loss switched every 250 ms by the steady clock, the same protocol kept 95% to 102% (one run each).

## Idle polling in the time account

Attributing each sample by its function counted a busy-polling server's empty iterations as work. No list of
functions separates them, since they run the same code. `account.py` now also traces the return values of the
socket calls: a sample between two empty polls is idle. One sample of 1 s each, in ns per call, commit 1249c1d:

| Calls/s | Protocol, before | Protocol, after | Total, before | Total, after | Idle | Tracing |
|---|---|---|---|---|---|---|
| 20,000 | 13,075 | 2,760 | 51,250 | 13,820 | 27,510 | 10,240 |
| 300,000 | 227 | 278 | 3,353 | 3,176 | 17 | 227 |

The empty polls next to a datagram still count as its cost. At 300k calls/s that server is hardly ever idle,
because its batches shrink until the core is busy.

## The bottleneck

A queue on the sender's egress reports its drops to the sending socket, which a switch cannot do. The runner
redirects ingress traffic to an `ifb` device with the `tbf` queue instead.

A wrong guess was that goodput alone would show a collapse. Packets are dropped before the link and resent
selectively, so 300 uncontrolled senders of 64 KB still reached 96% goodput, with 78% queue drops against 0.6%
for Swift. Goodput fell, to 52%, only when one client pulled from 300 servers (single runs).

Waves of 300 x 4 small calls never overflowed the queue, even without control, so they tested nothing. Waves of
300 x 16 do: 25% drops without control.

`tbf`'s drop counter counts a GSO batch once, and its packet counter counts datagrams, which understated drops.
Drops are now the datagrams redirected to the queue minus those that left it.

At 10 Gbit/s, the first guess was to keep the bucket below the queue's size, so that batches are split as on a wire.
One TCP flow with a deep queue showed that the link itself then falls short:

| Bucket | 16 KB | 32 KB | 60 KB | 82 KB | **162 KB (130 us)** | 162 KB, split at 16 KB by `peakrate` |
|---|---|---|---|---|---|---|
| Gbit/s | 2.6 | 4.1 | 5.0 | 8.7 | **9.55** | 3.9 |

So batches stay whole at that rate, and traffic of single datagrams probably cannot fill this link.

## Failover timing

Recovery is the longest interval without a success minus the outage. The first version read the clock after
ending the fault and reported 0 us for every fault, because that timestamp came later than the first success.
The outage's timestamps now lie inside the real outage, so recovery is an upper bound: 4 ms after a restart and
13 ms after a partition in one run, the latter including the start of `nft`.
