# Baseline

Tag `baseline` is commit 29c0f63, the last one before tuning. On a 32-vCPU AMD EPYC virtual machine, three runs of
`bench/run` gave:

| Scenario | Runs |
|---|---|
| `dense` | 8.92, 9.25, 8.84M calls/s |
| `fleet` at 400k calls/s offered | all served, with p99 1.9, 10.6, 17 ms; the echo served 222, 194, 199k datagrams/s |
| `fleet` within the SLO | 58, 54, 53k calls/s |
| `latency` p50 | 10.5, 12.5, 12.4 us; the echo 9.1, 9.5, 9.6 us |

## How much the headline varies

Medians of the `fleet` search after the probe storms were fixed, in order of time: 669k, 821k, 606k, 584k, 282k, 38k
(beside a fault test) and 483k on one machine, and 262k and 192k on two others. One single run reached 1.56M. The echo stayed
between 168k and 222k. The early figures met the target of 3x the echo, and the later ones did not. To rule out a
regression, an early and the final build alternated eight times at 550k calls/s: median p99 was 1.08 and 1.19 ms, with
ranges of 0.88 to 1.57 and 0.90 to 2.95 ms. At 300k it was 1.12 and 1.06 ms. The documents give the final series that had peers.

Two last attempts did not help:

- A queue target that rises from a delay of 560 us: median p99 0.98 ms at 300k and 1.18 ms at 550k in the same series.
- Commit "Count the batch delay from the oldest queued call": 211, 243, 88, 150k within the SLO against 184, 216, 107, 200k.

After the [new pacing policy](pacing-policy.md#policies-alternated-within-one-run), which found the cause of this spread,
series medians were 271k, 365k, 509k, 574k, 445k and 521k on idle machines, with the echo near 200k. A machine with
AVX-512 VAES gave 606k (3.7x its echo) and, a minute later, 129k. `replicated` kept 67% of the rate in one series and 40% in the
final one. The documents again give the series that had peers.
