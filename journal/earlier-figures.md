# Earlier figures of protocol 2

These figures come from several builds and two processor families, on quiet and contended hosts, so only those of one row can be
compared. "The current version" below precedes the pacing of transfers by the host. [Final figures](final-figures.md) replaced them
in [Performance](../docs/performance.md).

One server with 12 threads sustains 5 million encrypted calls/s at 1% loss each way, beside 400 MB/s of replication. On a
shared virtual machine its p99 is 1.1 ms on a quiet host. On a contended one it is 1.7 ms, also while handlers block. One thread
saturates at 1.9 to 2.8 million calls/s.

## Method

Each table names its [`bench/run`](../bench/README.md) cases. They run on loopback at MTU 1,500, with default options,
encryption and **busy polling** unless stated, and verify every response. A cell is the median of three runs of 10 s, with
the worst in parentheses. The systems of one row alternate.

The machines are 32-vCPU AMD EPYC virtual machines: family 26 with Linux 7.3, or family 25 with Linux 6.18 where stated.
Other benchmarks ran on the remaining vCPUs. A "core" is one hardware thread of a shared host. It runs at half speed for
phases of 10 ms to seconds, and on a *contended* host it also stops for milliseconds. Tail latency depends on that more than
on the load. Compare figures only within a row, and measure your own hardware. [Fleet](../docs/fleet.md) has figures from separate machines.

The first table and [Loss](#loss) are from the current version. Most other tables predate the thread pool and the separate
window for transfers. Figures marked † come from development builds.

The *balance load* is Poisson arrivals of 32 to 512 B each way, on 10M accounts with a Zipf distribution, at 1% loss each
way. For one server thread it has 75 client endpoints, 12,500 sessions and 50 MB/s of chunks of 64 KB to 4 MB. Latency counts
from a call's scheduled arrival.

## The balance load

`server`, with 600 connections, 100,000 sessions, 400 MB/s of chunks and 16 threads that generate the load. The host was
contended unless stated, and no call failed in the median runs.

| Server at 5M calls/s | p50, ms | p99, ms | p99.9, ms | p99 of the chunks, ms |
|---|---|---|---|---|
| 12 threads on a quiet host | 0.55 | 1.10 (1.11) | 1.4 | 58 |
| 8 threads on a quiet host, runs of 4 s | 0.78 | 1.64 (2.2) | 2.1 | 90 |
| 12 threads, runs of 30 s | 0.66 | 1.72 (2.23) | 67 | 72 |
| 12 threads whose handlers block for 5 to 20 ms, 2% of the time | 0.66 | 1.72 (2.29) | 15 | 70 |
| 10 threads without busy polling | 0.71 | 1.82 (2.23) | 3.4 | 92 |
| 8 threads | 1.25 | 35 (182) | 229 | 256 |

`fleet/slo` and `replicated/slo`, on one server thread:

| Server | Calls/s | p99 on a quiet host †, ms | p50 on a contended host, ms | p99, ms |
|---|---|---|---|---|
| 1 thread | 500k | 0.88 (0.89) | 0.59 | 3.3 (56) |
| 1 thread | 700k | 0.95 (1.41) | 0.61 | 1.5 (1.7) |
| 1 thread | 1M | 1.15 (1.79) | 0.69 | 22 (51) |
| 1 thread with a [synchronous backup](../docs/ledger.md#replication) | 300k | 1.25 (1.38) | 0.72 | 2.3 (344) |

At this loss rate 2% of the calls need a retransmission, so p99 is a measure of loss recovery. In a separate series † at 500k
calls/s, pipelined TCP has a p99 of 151 (174) ms, or 3.9 (6.6) ms with `rto_min` lowered to 5 ms.

## Saturated rates

`fleet/loss-free`, `fleet/server-core` and `dense`, with `--peers` †. Calls/s on one server core. TCP is pipelined and has
no deadlines or duplicate detection. TCP and gRPC are not encrypted; TLS is the same TCP program with TLS 1.3.

| Connections x calls in flight | Loss | crpc | TCP | TLS | gRPC |
|---|---|---|---|---|---|
| 75 x 64, 32 to 512 B | none | 2.81M (2.52M) | 2.55M (2.36M) | 1.12M (1.01M) | 42k (36k) |
| The same | 1% | 2.56M (2.51M) | | | |
| 7 x 1,024, 32 B | none | 23.0M (21.5M) | 37.3M (28.1M) | 18.7M (15.7M) | 37k (34k) |
| 4 x 32, 32 B | none | 3.65M (3.57M) | 3.46M (3.34M) | 2.92M (2.82M) | |
| The same | 1% | 3.90M (3.73M) | 32k (26k) | | |

These rates come from batching: the kernel's cost is per send, not per call. With 5,000 clients of one call each, nothing
can be batched (`sparse`). A core then serves 105k (102k) calls/s at 1% loss, where a bare UDP echo serves 132k without loss. At
55k calls/s, p99 is 0.25 (0.30) ms on a quiet host, and 112 (180) ms on a contended one.

## Latency and large messages

`latency` and `bulk`, with `--peers` †. The echo has no protocol; from 4 KB on it encrypts as crpc does.

| | crpc | UDP echo | TCP | TLS |
|---|---|---|---|---|
| p50 of one 32 B call, us | 12.8 (12.9) | 10.0 (10.1) | 13.4 (14.3) | |
| 4 KB each way | 21 (22) | 14.5 (14.8) | | |
| 64 KB each way | 84 (96) | 49 (67) | | |
| 4 MB requests, Gbit/s | 21 (15) | | 33 (23) | 10.4 (9.9) |
| The same at 1% loss | 18 (15) | | | |
| 4 MB responses | 23 (18) | | | |

Back-to-back 4 MB requests on the same session raise the p99 of small calls from 65 to 133 (147) us, and keep 82% of their
own rate. Beside responses it rises from 60 to 184 (215) us (`isolation`, runs of 2 s on family 25).

## Clients

| Case | Result |
|---|---|
| `fleet/client-core`: 75 `Endpoint`s on one thread | 1.17M (1.10M) calls/s, with generation and verification |
| `gateway/per-core` †: one `Client`, called from another thread, to 400 servers | 593k (575k) calls/s per core, overloaded |
| `gateway/slo`: a new `Client` with 3 busy-polling producers and 9 endpoint threads, 1% loss | 3.3M calls/s without a failure, the first second included. p50 is 0.31 ms, p99 0.72 (0.73) ms and p99.9 0.96 ms on a quiet host. Producers that sleep between calls raise p99 to 1.2 ms. A host at half of this speed is overloaded |
| `overload/retrying`: one retrying session with 32 slots, two producers, runs of 1 s | 698k (533k) calls/s at its peak, and 566k to 648k (424k) at 900k to 5M offered |
| `one-client`: 20 us handlers, 512 outstanding calls, runs of 0.3 s | 172k (171k) calls/s from four server threads, 4.0 times the rate of one |
| `idiomatic`: generated stubs with coroutines on both sides, relative to raw callbacks, runs of 0.2 s | 0.70 to 0.81 with 32 to 16,384 outstanding calls of 16 B. With 256 B, 0.74 to 0.92 up to 512 calls and 0.63 beyond. Thousands of calls are a fifth to a third slower than 64. 0.88 for 4 MB requests, and 0.5 to 0.7 for responses |

Apart from `fleet`, the endpoints of these cases do not busy-poll. `crpc-bench-api` times each calling style.

## Loss

`loss/switched` turns 1% loss each way on and off within one saturated run. The rate with loss, as a share of that without:

| 1 x 1 | 4 x 32 | 7 x 1,024 | 5,000 x 1 | 75 x 64 |
|---|---|---|---|---|
| 97% (97%) | 98% (98%) | 101% (99%) | 101% (98%) | 96% (95%) |

These runs take 1.5 s.

## Incast

`incast`: closed loops into a link with a 64 KB queue, at 1% loss. The timeout is four times the wire time of all
outstanding calls, and at least 100 ms. All rows but the first four are from family 25.

| Senders | Link | Goodput | Queue drops | Jain's fairness index | Timeouts per run |
|---|---|---|---|---|---|
| 300, small calls | 1 Gbit/s | 89% (89%) | 1.5% | 1.00 | 0 |
| 300, 64 KB | 1 Gbit/s | 96% (95%) | 0.4% | 1.00 | 0 |
| 1,000, small calls | 1 Gbit/s | 87% (79%) | 3.6% | 0.83 | 1,590 |
| 1,000, 64 KB | 1 Gbit/s | 90% (90%) | 3.2% | 1.00 | 0 |
| 300 servers to one client, 64 KB | 1 Gbit/s | 95% (95%) | 0.4% (0.4%) | 1.00 | 0 |
| 300, small calls | 250 Mbit/s | 94% (94%) | 2.0% (2.2%) | 1.00 | 29 (56) |
| 1,000, small calls | 250 Mbit/s | 93% (92%) | 8.0% (9.6%) | 0.99 | 447 (754) |
| 300, 64 KB | 250 Mbit/s | 98% (97%) | 2.2% (2.3%) | 1.00 | 0 |
| 1,000, 64 KB | 250 Mbit/s | 93% (92%) | 11% (11%) | 0.99 | 0 |
| 300, 64 KB | 10 Gbit/s | 98% (98%) | 1.7% (3.4%) | 0.99 | 49 (50) |

A heavily contended host lowered the goodput of the first four rows to 79 to 91%.

When 300 clients send small calls at the same instant, the longest such wave takes 21 (21) ms for 11.7 ms of wire time, with
0.4% drops.

## Beside TCP

`coexistence`, on family 25: one connection and the kernel's TCP flows on a link of 1 Gbit/s. The small calls need less than an
equal share.

| TCP flows | Queue | Small calls that fail, beside CUBIC; BBR | Bulk rate over one flow's, beside CUBIC; BBR |
|---|---|---|---|
| 1 | 100 KB | 0; 0 | 1.5; 0.49 |
| 4 | 100 KB | 0; 0 | 4.3; 1.4 |
| 8 | 100 KB | 0; 0 | 7.0; 2.2 |
| 1 | 1 MB | 0; 0 | 0.92; 1.2 |
| 4 | 1 MB | 0; 0 (30%) | 2.2; 0.50 |
| 8 | 1 MB | 0; 6% (20%) | 3.3; 0.80 |

The bulk column is from the previous version; transfers now [yield to TCP](../docs/architecture.md#congestion-control). Behind the 1 MB queue, the p99 of the small calls reaches 560 ms even where none fails.

## Failover

`failover`: two servers with 200k calls/s each, one of which is down for 0.5 s, and seven client threads. No call to the other
server fails.

| Fault | Calls succeed again after | The other server's calls: p99 | p99.9 |
|---|---|---|---|
| SIGKILL and restart | 6.7 ms | 0.81 (0.97) ms | 1.7 ms |
| Pause | 1.3 ms | 0.98 (16) ms | 2.5 ms |
| Partition | 30 ms | 1.08 (1.23) ms | 2.2 ms |

On a heavily contended host, p99 was 3 to 6 ms and p99.9 12 to 48 ms.

With four threads and 1.2M calls/s per server (`'failover/*-pooled' --rate 300000`, runs of 1.5 s on a quiet host):

| Fault | Calls succeed again after | The other server's calls: p99 | p99.9 |
|---|---|---|---|
| SIGKILL and restart | 5.3 ms | 0.75 (0.90) ms | 0.97 ms |
| Pause | 0.8 ms | 0.89 (0.90) ms | 1.15 ms |
| Partition | 12 ms | 0.88 (0.99) ms | 1.13 ms |

`crpc-bench-api promotion --seconds 1 --loss 0.01 --rate 300000 --sessions 4` [promotes a standby](../docs/failover.md) under load. No call that is
submitted after the change fails. Their longest latency, as the median (worst) of five trials, is 2.1 (3.0) ms if the old primary hangs,
37 (39) ms if it has stopped and holds every slot, and 2.2 (2.8) ms if it redirects.

## Overload

`overload`: goodput as a share of the peak. The inline handler has 1.1, 2 and 10 times its capacity, as the median of three runs of 3 s. The
others have 2 and 10 times, from single runs of 4 s. Under 0.8% of the calls end `unknown`, and none fails at 0.7 times the inline capacity.

| Clients | Inline handler, 40 us | The same, deferred | Worker pool, 10 ms |
|---|---|---|---|
| 10 | 99%, 100%, 99% | 96%, 98% | 100%, 100% |
| 200 | 93%, 92%, 87% | | |
| 2,000 | 81%, 82%, 87% | 78%, 87% | 100%, 100% |

Among 2,000 clients, few calls share a datagram, and refusals take an eighth of the server's time or more. Short timeouts have the same effect:
at 3 ms, 200 clients keep 69 to 81% of the peak of a 10 us handler (`overload/short`).

In single runs of 8 s, 8 MB requests of 200 clients keep 98% of the peak, and responses 88%. A synchronized burst of responses that exceeds
the link fails as a whole. Beside greedy clients, the p99 of light ones is 2.1 ms.

## Where crpc loses

- Plaintext TCP is 1.6 times as fast for very deep pipelines and for large messages, if the path loses nothing.
- With one call per datagram, crpc is bound by the kernel's cost per send, like any socket program.
- With hundreds of senders and a slow link, a 64 KB queue overflows, and calls with tight timeouts fail.
- When TCP flows fill a long queue, the calls of dozens of clients wait, and can time out until crpc has measured that queue.
- Transfers yield to TCP flows and to small calls that saturate a link or a server thread.
- With thousands of clients of one call each, a saturated core serves about 30% fewer calls than in the previous version.
- Protocol 1 is faster for transfers beside small calls between slow machines, and
  for awaited and worker-pool calls without busy polling.

## Busy polling and memory

- **Busy polling.** It is optional. A loaded thread spins by itself, and has 0.9 to 1.0 of the capacity at a p99 of 1 ms
   (`fleet/blocking`, four rounds on family 25). A light load blocks: 10,000 calls/s take 0.24 of a core at a p50 of 58 us, against
   0.17 and 51 us for a blocking echo (`light/10k`). Set `busy_poll` to avoid that wake-up, and pin the threads if the tail matters.
- **Memory.** The server keeps no state per session. 100,000 sessions take 27 B each on 600 connections, and
   532 B with a connection each (`sessions`, one run of 2 s). That many connections overloaded the thread at 50,000 calls/s,
   and 9% of the calls failed.

## Python

The [Python package](../docs/python.md) beside Debian's grpcio 1.51, on Python 3.11 †. Each makes 32 B ledger calls over
loopback, without loss, to a busy-polling C++ server, and verifies every response. Only crpc is encrypted and has
deadlines. Figures are medians of three alternating runs of 10 s, on 4 vCPUs of a busy AMD EPYC virtual machine.

```sh
taskset -c 0-3 ~/venv/bin/python bench/python_clients.py   # needs python3-grpcio and libgrpc++-dev
```

| Callers | crpc, calls/s (worst run) | grpcio, calls/s (worst run) | Ratio | p50 / p99 of crpc, us | p50 / p99 of grpcio, us | Client CPU per call, crpc / grpcio, us |
|---|---|---|---|---|---|---|
| Blocking, 1 thread | 61k (55k) | 11.6k (10.7k) | 5.3 | 15 / 38 | 78 / 172 | 33 / 54 |
| Blocking, 8 threads | 45k (36k) | 6.3k (5.3k) | 7.2 | 25 / 1,657 | 1,084 / 4,011 | 56 / 200 |
| asyncio, 1 task | 40k (38k) | 5.3k (5.2k) | 7.5 | 24 / 67 | 179 / 371 | 48 / 132 |
| asyncio, 32 tasks | 110k (81k) | 18.9k (17.3k) | 5.8 | 263 / 656 | 1,514 / 4,095 | 15 / 58 |

The ratios vary by a quarter or more between series. One caller is limited by the round trip, and many by the
interpreter. A waiting thread, or an idle event loop with one call in flight, spins for up to 100 us as long as
results arrive within that time, so the saving in CPU time is smaller than the gain in calls per second.

## Ordered streams

`bench/run stream --seconds 2` compares a stream with unordered calls, at the better of two depths. Each end has one busy-polling core of an
AMD EPYC virtual machine, on loopback with an MTU of 1,500 and encryption. The receiver verifies every byte. Cells are messages per second:
the median of three alternating runs, and the worst in parentheses.

| Message | Stream | Unordered calls | Stream, 1% loss | Unordered calls, 1% loss |
|---|---|---|---|---|
| 4 MB | 423 (359) | 439 (392) | 394 (373) | 409 (368) |
| 64 KB | 24.9k (24.6k) | 26.5k (26.5k) | 24.2k (23.8k) | 25.5k (25.3k) |
| 1 KB | 1.8M (1.0M) | 1.2M (0.8M) | 1.6M (1.2M) | 1.2M (1.0M) |
| 64 B | 17.5M (17.4M) | 14.5M (14.1M) | 16.3M (14.9M) | 12.7M (12.4M) |

The machine was shared, and single runs vary by 30%. Over 25 alternating pairs of runs, the median ratio of the stream to unordered calls
of 4 MB was 0.98, with and without loss.
