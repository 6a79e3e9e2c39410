# The speed of the replication seeds

## Problem

A million seeds of `crpc-simulate --replication` took 90 minutes on 32 cores. The aim was half of that, with the same trace for each seed. **It was missed:** seeds now run 1.3 times as fast, and 1.5 times
with `scripts/build-simulator`.

`perf` put 38% of the time into due times. After each step the scheduler asked every thread and worker of every node for its deadline, including those of crashed processes, and kept them in a `std::multimap`.

## Changes

- `isolated_endpoints` now works with `add_service`: after a step, only the threads and workers of that process are asked. Simulation tasks, such as the store's and the disks', still update all.
- Terminated threads leave the scheduler, and the order is an indexed heap with the same tie rule.
- `scripts/build-simulator` builds with profile-guided and link-time optimization, and keeps the assertions.

The first two were not measured apart. The host's speed changed by a factor of two within minutes, and runs on separate cores even showed no gain from the third. So the builds ran at the same time on one core,
in three rounds of 40 seeds. Cells are CPU seconds.

| Build | Round 1 | Round 2 | Round 3 | Speed |
|---|---|---|---|---|
| Before | 7.34 | 5.38 | 4.06 | 1 |
| Due times by process, and the heap | 5.56 | 4.27 | 3.21 | 1.26 to 1.32 |
| The same from `scripts/build-simulator` | 4.95 | 3.66 | 2.78 | 1.46 to 1.48 |
| That with mimalloc preloaded; not kept | 5.21 | 4.03 | 3.03 | 1.33 to 1.41 |

With 32 threads on a contended host, 960 seeds took 253, 255 and 274 CPU seconds before, and 202, 199 and 223 after, without the script. As 32 processes they took 208, 168 and 192.

## The same runs

All four builds printed the same `--trace` for 150 seeds. The first two gave the same totals of statuses and faults for 2,880 further seeds. `IsolationOfProcessesChangesNoDatagram` compares the time and size of every
datagram with and without the isolation, for four seeds.

## What remains

| Share of the optimized build | Work |
|---|---|
| 17% | OpenSSL in handshakes, two thirds of it X25519 |
| 13% | libc, mostly allocation |
| About 12% | Due times |
| The rest | The library itself; no function has over 4% |

A cheap substitute for X25519 would keep the traces and save about a tenth. It was not built, because the seeds would no longer run the real handshake.
