# What a server can still save outside the kernel

`fleet`, `sparse`, `dense` and `latency` all missed their targets, and separate runs differed by up to 2x, which hid every
small change. A switch that flips every 10 ms inside one server, with each window compared to its two neighbours, resolves
about 0.5% (commit 67cfeaf has the trace). Runs are 3 s on a shared 32-vCPU AMD EPYC virtual machine with AVX-512 VAES.
Figures are the ratio with the change to without it, one per run.

| Change | Load | User time per call | Calls/s | Kept |
|---|---|---|---|---|
| Prefetch the connections of a receive batch | `sparse` | 0.85 | 1.024 | Yes |
| Also follow a lone session to its cached response | `sparse` | 0.82, 0.80, 0.76 | 1.031, 1.033, 1.037 | Yes, for batches of 2 or more |
| | `latency` | 1.02 | 0.993 | |
| Decrypt one datagram ahead of execution (d0dd1a7) | `fleet` | 0.98, 0.99 | | No |
| | `sparse`; `dense` | 0.98; 1.00 | 1.000; 1.000 | |
| Prefetch call records while validating (d0dd1a7) | `dense` | 1.03 | 0.980 | No |
| Compute no deadline while busy polling | `latency` | 0.95, 0.95, 0.96 | 1.001, 1.006, 1.004 | Yes |
| `syscall()` instead of the libc wrappers (dc21146) | `latency` | 0.98, 0.99, 1.00 | 1.009, 1.005, 1.002 | No: it hides ordering from ThreadSanitizer |
| No clock reading for a lone train | `latency` | 0.95, 0.95, 0.96 | 1.005, 1.002, 1.003 | No: deadlines would use a stale time |
| No realtime reading per batch | `latency` | 0.97, 1.00, 1.01 | 1.007, 1.002, 1.003 | No: clock steps would go unseen |
| `sendmsg` for one train | 4 x 32 | 1.00, 1.00 | 0.999, 0.998 | No |
| Flush after 40 us instead of 10 | 4 x 32 | 0.99, 1.00 | 1.000, 0.999 | No |
| Flush every train | 4 x 32 | 1.04, 1.07 | 0.995, 0.988 | No |

The wrong guess was that cache misses dominate `fleet`'s user time, so that a software pipeline would save a quarter of it.

Profile-guided and link-time optimization together gave `dense` 11.5M (worst 9.7M) against 10.6M (8.8M) calls/s, and `latency`
12.3 against 12.9 us, in 33 alternating runs of 0.12 s. A library's default build cannot depend on a training run.

## Page faults in replication

While chunks arrived, user time per call rose from about 0.5 to 0.8 us in some windows and hardly at all in others. The
buffer pool had four size classes per power of two, so for the first seconds most chunks went to new pages. `LargeBlockPool`
has one class per factor of 4, and counts the unused tails of reused blocks against the cache's limit. Its gain was
measured only together with the [pacing policy](pacing-policy.md); seven pairs of runs without that ranked nothing.

## What bounds each scenario

- **`sparse`** spends 78 to 85% in the kernel, and 6% in the cipher, a third of that on key expansion. The cipher, the
  timestamps and 2% of resent calls alone use up the 10% that 0.9x the echo allows.
- **`dense`** has two modes: 11 to 13M calls/s, and 19 to 21M while the vCPU runs at full speed. The profile is 25% handler,
  22% kernel, 14% cipher and about 35% dispatch. A shorter frame format was not built; its estimated gain is 7%.
- **`latency`** is 2.8 us above the echo. About 0.9 us is the price of an unconnected socket with timestamps and GRO
  ([socket-api.md](socket-api.md)), and no user-space change above saved more than 0.1 us.
