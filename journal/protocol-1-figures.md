# Figures of protocol 1

These figures are from otherwise idle 32-vCPU AMD EPYC (family 25) virtual machines with Linux 6.18, on loopback at
MTU 1,500. The first two sections are of commit 80de5b3, and the others of 50cd027. crpc runs encrypted with default
options and busy polling; the peers are not encrypted. Cells are the median of three alternating runs of 1 s, with the
worst in parentheses. [bench/README.md](../bench/README.md) defines the method, and [fleet.md](fleet.md) has figures from
separate machines.

**A "core" here is one hardware thread of a shared host. For phases of 10 ms to seconds it runs at half speed**, as a
register-only loop shows. Rates within the latency objective vary severalfold, because one slow phase ends the search.
A run of 30 s usually meets such a phase, and held the objective only up to about 200k calls/s (an experiment on
commit 458aac1). Measure on your own hardware before sizing it.

## Small calls on one server core

`bench/run fleet sparse dense latency --peers`. The SLO is p99 <= 1 ms and p99.9 <= 3 ms, with replication keeping up.
"Tuned" TCP has a 5 ms `rto_min`.

| Calls/s | crpc | TCP | gRPC | UDP echo | Target |
|---|---|---|---|---|---|
| `fleet` within the SLO, 1% loss | 365k (239k) | no rate | no rate | 200k, saturated | 3x echo: missed |
| `fleet` within the SLO, no loss | 425k (386k) | 385k | 1.7k | 199k, saturated | 1.5x TCP: missed; 10x gRPC: met |
| `fleet` at p99 <= 4.4 ms, 1% loss | 1.19M (1.19M) | no rate; 1.6M tuned | no rate | | 2x the best peer: missed |
| `fleet` saturated, 1% loss | 1.45M (1.09M) | 2.01M | 48k | | |
| `sparse`, no loss | 127k (121k) | 111k | 12k | 175k | 1.5x TCP: missed |
| `sparse`, 1% loss | 130k (113k) | 100k | 13k | | 0.9x echo: missed |
| `dense` 7 x 1,024, 10,000 accounts | 11.8M (10.0M) | 31.2M | 46k | | 20M and 0.5x TCP: missed |
| `dense` 7 x 1,024, 10M accounts | 10.9M (10.9M) | 14.6M | 45k | | |
| `dense` 4 x 32, no loss | 3.45M (3.39M) | 3.86M | 56k | | ahead of TCP: missed |
| `dense` 4 x 32, 1% loss | 3.44M (3.25M) | 34k; 345k tuned | 55k | | 50x default TCP: met |
| `latency`, p50 | 12.2 (12.2) us | 14.1 us | 47 us | 9.3 us | echo + 2 us: missed |

| Five alternating runs | Tag `baseline` | Current |
|---|---|---|
| `fleet` within the SLO | 72k (61k) | 509k (166k) |
| `dense` | 9.5M (6.5M) | 12.3M (10.2M) |
| `sparse`, 1% loss | 129k (120k) | 133k (114k) |
| `latency`, p50 | 12.0 (12.7) us | 11.1 (12.2) us |

The last two differences are within the noise. The plot is `bench/run fleet/sweep`, on a busy host.

![Latency against load](plots/latency-load.svg)

## Server threads

`bench/run server`. At full size, the server and its load generators occupy all 32 vCPUs. Each then loses up to 1% of
its time in pauses of over 300 us, which is all that the SLO allows. The quarter-size cases divide the threads, endpoints,
sessions, replication and target by four.

| Server threads | Sessions | Handler | Calls/s within the SLO | Target |
|---|---|---|---|---|
| 12 | 100,000 | | 1.26M (1.20M) | 5M: missed |
| 3 | 25,000 | | 1.67M (1.52M) | 1.25M: met |
| 16 | 80,000 | 2 us | 1.59M (1.51M) | 4M: missed |
| 5 | 25,000 | 2 us | 1.14M (1.14M) | 1.25M: missed |

Twelve threads complete 5M calls/s at a p99 of 6 (10) ms, with the generators 98% busy (commit cde2820, with
[alternating batch policies](pacing-policy.md#policies-alternated-within-one-run)). With the `fleet` load on each
thread, 1, 2, 4 and 8 threads hold the SLO up to 574k, 711k, 837k and 1.01M calls/s. The target of 80% of linear is missed.

## Where the time goes

`bench/account.py PID 500000` samples a process. The load is `fleet` at 500k calls/s, on one server thread and two
generator threads. Cells are nanoseconds per call, and include replication and empty polls.

| | Server, 12,500 sessions | Server, 100,000 | Client, 12,500 | Client, 100,000 |
|---|---|---|---|---|
| Kernel receive | 303 | 345 | 431 | 367 |
| Kernel send, with the receiver's input path | 886 | 737 | 963 | 832 |
| Kernel epoll | | | 366 | 157 |
| Kernel entry, interrupts and page faults | 27 | 45 | 210 | 111 |
| Cipher | 361 | 364 | 381 | 377 |
| Protocol, with its cache misses | 241 | 347 | 1,072 | 1,362 |
| Copies | 44 | 51 | 85 | 92 |
| Clocks | 20 | 18 | 118 | 93 |
| Handler, or generation and verification | 107 | 91 | 381 | 615 |

With 600 sessions the protocol takes 240 ns on the server and 923 on the client, so the cache misses on 100,000
sessions cost it about 110 and 440 ns. The client's figures are those of 38 endpoints per thread. On a processor
with AVX-512 VAES the server's cipher takes 100 to 200 ns.

The kernel's cost is per train, not per call. A p99 of 1 ms needs a train from each of 75 clients about every
millisecond. At the echo's 5 us each, these take 38% of a core, and about twice that in a slow phase.

## Loss

`bench/run loss`. Rate at 1% loss each way, as a share of the loss-free rate of the same round:

| | 1 x 1 | 4 x 32 | `dense` | `sparse` | `fleet` |
|---|---|---|---|---|---|
| Injected | 102% (99%) | 99% (99%) | 106% (95%) | 94% (93%) | 108% (89%) |
| nftables, offload off | 90% (89%) | 93% (93%) | 107% (99%) | 92% (87%) | 89% (62%) |

The last cell's worst pair is below 80%. A pair of 1 s runs cannot resolve that bound on these machines: loss-free runs
differ by more. Nine further pairs of 5 s gave 93% (82%).

![Throughput against loss](plots/throughput-loss.svg)

## Incast

`bench/run incast`: 1 Gbit/s, a 64 KB queue and 1% loss. The targets are 90% goodput, 2% queue drops, a Jain index of 0.9
and no timeout.

| Senders | Goodput | Queue drops | Jain | Timeouts |
|---|---|---|---|---|
| 300, small calls | 92% | 1.6% | 0.99 | 0 |
| 300, 64 KB | 94% | 0.9% | 0.99 | 0 |
| 300 servers to one client | 92% | 0.02% | 0.92 | 0 |
| 1,000, small calls | 94% | 6.9%: missed | 0.97 | 0 |
| 1,000, 64 KB | 96% | 4.8%: missed | 0.96 | 0 |
| 300, small calls, loss bursts of 8 | 93% | 1.3% | 0.897: missed | 8: missed |

With 300 senders of 64 KB, Timely reached 47% goodput with 92% drops, and no control 0% with 99.6%; with small calls they
dropped 32% and 60% (commit e5d7c36).

The longest synchronized wave took 22 ms for 11.7 ms of small calls, and 234 ms for 169 ms of 64 KB requests. Without
congestion the default kept 90 to 108% of the uncontrolled rate at round trips of 10 us to 5 ms
(`bench/run uncongested --seconds 0.5`).

![Goodput against fan-in](plots/goodput-fan-in.svg)

## Other scenarios

| `bench/run` scenario | Result |
|---|---|
| `bulk --peers --seconds 0.5` | 10 to 14 Gbit/s for 64 KB to 4 MB, behind TCP's 19 to 37: missed. At 1% loss, 11 to 12 against untuned TCP's 4 to 6. |
| `replicated` | 208k (208k) calls/s at p99 2 ms, 40% of the rate without a backup. The target of 50% is missed. |
| `sessions` | Server RSS per session: 114 B for 100,000 on 600 connections, and 441 B on a connection each. Up to 2 MB of cached keys make the first 1,000 connections dearer. |
| `isolation` | 4 MB messages add 81 to 96 us to small-call p99, which stays under 0.22 ms at 1% loss. Bulk keeps over 75% of its rate. |
| `overload` | Goodput at 10x capacity equals the peak, and another shard keeps p99 0.3 ms. Beside rare 50 ms handlers, p99 is 0.44 ms. |
| `failover` | Calls succeed 1 to 21 ms after a server's return. The other server keeps p99 under 1 ms, but has 1.01 ms around a stall of 100 ms. |
| `encryption` | Against the CRC32C it costs 22% of `dense`, 29% of `bulk` and 31% of `fleet` within the SLO. The targets are 25%, 25% and 5%. With AVX-512 VAES, `bulk` loses 18%. |

## Calling styles

`crpc-bench-api --seconds 0.15`: an echo on one connection, on a busy host. The first table has 32 B and no busy polling.

| Path | p50, 1 in flight | Million calls/s, 512 in flight |
|---|---|---|
| `Endpoint`, callback | 14.7 us | 3.7 (3.4) |
| `Endpoint`, awaitable | 15.1 us | 2.4 (2.4) |
| `Endpoint`, typed | 16.4 us | 4.1 (2.8) |
| `Endpoint`, blocking | 16.4 us | |
| `Client`, from a callback | 16.3 us | 3.3 (2.9) |
| `Client`, from another thread | 16.6 us | 2.5 (2.4) |
| `Client`, blocking | 17.2 us | |
| Deferred handler | 15.9 us | 2.8 (2.8) |
| Worker-pool handler | 17.9 us | 1.5 (1.4) |

| Size each way; `Endpoint`, callback | p50, 1 in flight | Calls/s, 64 in flight; 4 from 1 MB on |
|---|---|---|
| 0 B | 14.7 us | 1.93M (1.91M) |
| 512 B | 14.8 us | 728k (697k) |
| 1,300 B | 17.4 us | 408k (382k) |
| 1,500 B, two datagrams | 21.5 us | 241k (220k) |
| 4 KB | 34 us | 106k (101k) |
| 64 KB | 238 us | 6,850 (6,730) |
| 1 MB | 2.2 ms | 466 (419) |
| 16 MB | 33 ms | 29 (28) |

One `Client` that sends 800k calls/s to 400 servers needs a core per 340k (337k) calls/s, against a target of 275k
(`crpc-bench-api fan-out --seconds 2 --server-threads 12 --rate 800000`). Its p99 is 5 (13) ms.
