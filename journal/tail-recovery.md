# Recovering the last datagram of a train

At 1% loss each way, 2% of calls lose a datagram, so recovery time decides p99. If the lost datagram is the last of
its train, no later echo reveals the loss. Three options were built:

- **Probe timer** (chosen): after 1.25 round trips, four deviations and a margin for the server's other clients, send
  a copy of the unanswered requests.
- **Duplicate after one round trip**: also send that copy once the smoothed round-trip time has passed without an
  echo. Commit "Duplicate an unechoed train after one round trip".
- **Immediate duplicate**: the same commit with `duplicate_time_ = now`.

All runs: the `fleet` load at fixed rates, on 32-vCPU AMD EPYC virtual machines with shared hosts. Latencies are
milliseconds, the median (worst) of three alternating runs of 1 s. Compare only within one rate.

| Calls/s | Option | p99 | p99.9 | Resent |
|---|---|---|---|---|
| 20,000 | Probe timer | 0.52 (0.52) | 0.61 (0.70) | 2.0% |
| | After one round trip | 0.76 (0.77) | 0.86 (0.89) | 32% |
| | Immediate | 0.75 (0.77) | 0.85 (0.86) | 99% |
| 100,000 | Probe timer | 1.10 (1.15) | 1.88 (1.98) | 2.5% |
| | After one round trip | 1.18 (3.15) | 1.75 (4.10) | 25% |
| | Immediate | 1.03 (1.07) | 1.48 (1.49) | 100% |
| 400,000 | Probe timer | 1.79 (2.16) | 3.11 (3.21) | 2.5% |
| | After one round trip | 3.80 (5.96) | 5.18 (9.44) | 20% |
| | Immediate | 5.37 (9.44) | 7.54 (15.3) | 64% |
| 600,000 | Probe timer | 1.97 (1.97) | 2.69 (3.08) | 2.7% |
| | After one round trip | 3.77 (5.11) | 4.92 (6.82) | 17% |
| | Immediate | 15.9 (17.0) | 28.8 (30.4) | 40% |

The probe timer stays. It resends little more than the 2% that are lost. From 400,000 calls/s either duplicate about
doubles p99 or worse, and both exceed the SLO's 15% of resent calls at every rate in the table. A duplicate is a whole
train for the server, and the one after a round trip leaves exactly when the server is late.

The wrong guess was that duplicates would win on a nearly idle server. They lost at 20,000 calls/s too. Their p99 near
0.8 ms suggests that, beside replication, the extra trains make the server ask for a batch delay. The only gain is the
immediate duplicate's at 100,000 calls/s, for twice the requests.
