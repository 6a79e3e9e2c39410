# Figures of 1,000 machines with protocol 2

This was the manual's page on the fleet until replicated shards ran there. Its figures are of commit 17fb9af, and its scripts have since been replaced.
[The journal of those runs](fleet.md#1000-machines-at-17fb9af) has the comparisons, and [the manual](../docs/fleet.md) the present figures.

## Method

| Cluster | Servers | Clients |
|---|---|---|
| Large | 400 machines with one core and one server thread | 600 machines with one core; each calls every server |
| Small | 8 machines with four cores and three server threads | 12 machines with two cores |

The machines are virtual. The MTU is 1,500, encryption is on, and nothing busy-polls. A small call has 32 to 512 bytes each way,
and every response is verified.

**The network is much slower than a datacenter's.** An idle round trip takes about 2 ms, and packets pass through a user-space tunnel
on the machine's own cores. At peak load that saturates a server's core, of which the server process gets 10%. Processors differ by up to a
factor of 2, and speeds vary between runs.

```sh
# On each server:
bench/fleet/run_server.py output crpc-ledger serve --key-file KEY --listen 0.0.0.0:7400 &
# On each client, for a trial named "peak":
bench/fleet/run_client.py output peak crpc-ledger load --key-file KEY --servers ledger-1:7400,ledger-2:7400 \
    --client-id 17 --seed 17 --start-at-unix-ns TIME --warmup-seconds 2 --seconds 4 --depth 16 --timeout-ms 2000
# After copying each machine's output to a subdirectory of records:
bench/fleet/merge_records.py records
```

Each trial starts new processes. Percentiles are those of the median client, and loss is `--faults loss=0.01` on both sides. On the large
cluster, the peak rates come from all servers, and the other figures from the records of 573 of the 600 clients.

## Peak load

Each of the large cluster's 240,000 connections keeps 16 calls outstanding, so the latency is queueing. Each row is one trial of 4 s.

| Loss | Calls/s | p50 | p99 | Failed calls |
|---|---|---|---|---|
| None; some machines were still setting up their tunnels | 13.7M | 229 ms | 856 ms | 223,313 |
| None | 14.9M | 231 ms | 554 ms | 0 |
| 1% | 11.2M | 302 ms | 864 ms | 517 |
| 1% | 12.1M | 289 ms | 814 ms | 3,206 |

## Small calls beside transfers

Each client of the large cluster makes 1,000 calls/s in an open loop. For transfers, it also keeps one 4 MiB request outstanding, each to a
random server. The timeout is 5 s, and no small call fails. Each row is one trial of 3 or 5 s.

| Transfers | Small calls: p50 | p99 | Transfers: total rate | Median time | Failed transfers |
|---|---|---|---|---|---|
| No | 1.9 ms | 56 ms | | | |
| Yes | 4.2 ms | 69 ms | 1.65 GB/s | 1.0 s | 94 |
| Yes | 4.0 ms | 57 ms | 1.68 GB/s | 1.0 s | 120 |

On the small cluster, a server's link is capped at 50 Mbit/s. One client makes 1,000 calls/s, while another sends or fetches one
transfer at a time. Ranges cover three trials of 7 s, or of 2 s without transfers.

| Transfers | Small calls: p50 | p99 | Median time of a transfer |
|---|---|---|---|
| None | 2.1-2.3 ms | 4.1-8.3 ms | |
| 4 MiB requests | 3.2-3.3 ms | 4.8-5.6 ms | 0.79-0.82 s |
| 4 MiB responses | 3.2-3.3 ms | 5.5-5.6 ms | 0.80-0.83 s |

## Incast

300 connections from six clients of the small cluster keep 32 calls each outstanding at one server, whose link is capped at 50 Mbit/s.
The timeout is 3 s. Ranges cover three trials of 5 s. The requests' payload alone takes 45 Mbit/s.

| Calls/s | p50 | p99 | Resent | Failed calls | Jain's fairness index of the clients |
|---|---|---|---|---|---|
| 20,700-20,800 | 0.49-0.54 s | 0.69-0.70 s | 0-0.9% | 0 | 0.98-0.99 |

## Restarts

All 400 servers get SIGKILL together and restart at once. Each client makes 500 calls/s in an open loop for 7 s, with a timeout of 2 s and no
retries. The times count from the kill, and come from `--timeline-ms 100` in one trial.

| Calls | `server_restarted` | `timeout` | p50 under 10 ms after | 99% of calls succeed after |
|---|---|---|---|---|
| 2,007,222 | 179,638 | 3,723 | 0.9 s | 3.8 s |

A [rolling restart](../docs/operations.md#rolling-restarts) drains each server first. On the small cluster, all 20 processes were upgraded that way
from the previous release, 1.5 s apart and under load. Of 30.9 million calls, 35,951 were refused as `server_draining`, and none had another
error or an unknown outcome.

## Faults

The [history check](../tests/process/chaos/README.md#separate-machines) compares what the clients were told with what the servers ran.

| | Large cluster | Small cluster, ledger with one backup |
|---|---|---|
| Load | Peak load for 30 s | 800 calls/s per client for 60 s, to four pairs |
| Network | 1% loss; duplication, reordering and corruption at a fifth of the processes; a partition | 1% each of loss, duplication and reordering; four partitions, two of them one-way |
| Servers | 150 SIGKILLs, 50 SIGTERMs, 100 pauses of up to 5 s | 21 SIGKILLs, 7 SIGTERMs, 16 pauses of up to 2 s |
| Clients with a record | 30 SIGKILLs, 3 pauses of 4 s | 3 SIGKILLs, 3 pauses of 3 s |
| Calls; those of unknown outcome | 373,877,676; 1,276,094 | 576,301; 2,100 |
| Calls that ran twice, finished twice or never, or had a false outcome or a wrong response | 0 | 0 |
| Calls that reached their deadline; the worst lateness | 2,942,784; 5.2 ms | 69,805; 2.1 ms |
| Updates whose balance was verified; those lost or repeated | | 275,715; 0 |

The lateness excludes the [time for which a client could not run](../tests/process/chaos/README.md#deadlines). The 27 clients without a record
were all paused, so the large cluster confirms the deadlines of only three paused clients. Its check does not cover credits, or a call of unknown
outcome that runs in a later incarnation.

## Where crpc loses

- **1% loss costs the large cluster 18 to 25% of its better loss-free rate,** so one of two trials misses
  [guarantee 4](../docs/guarantees.md#4-1-random-loss-costs-under-20-of-small-call-throughput). A probe storm with the same symptoms
  was since reproduced in virtual time and fixed, but **the 1,000 machines were not measured again**, so this miss stands.
- **Transfers keep the path's queue short, at the cost of their rate.** The tunnel's delay rises with any load, so a lone transfer gets well under
  half of what the tunnel can carry. Most of the failed transfers above were refused as `server_overloaded`.
- **A crash fails calls for seconds.** An idle connection may learn of it only from its next call, which then has an unknown outcome.
  Each connection above makes 1.25 calls/s.

## Without separate machines

`bench/fleet/run_local.py` runs 400 servers and 600 clients on loopback. `crpc-simulate-fleet` runs them in virtual time,
with a round trip of about 60 us and 6 us of processing per received batch. It makes one call on each of the 240,000
pairs, and repeats it if it fails:

| Phase | Time | Datagrams | Failed calls |
|---|---|---|---|
| Simultaneous start-up | 13.0 ms | 1.8M | 0 |
| Calls on open connections | 8.1 ms | 0.66M | 0 |
| Idleness after the first 10 s | 120 s | 0 | |
| Restart of all servers | 28.5 ms | 3.3M | 240,000 `server_restarted` |

A peer with one session takes 2.7 KB of heap on a server and 7.4 KB on a client.
