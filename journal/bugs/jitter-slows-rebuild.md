# Jitter between replicas slowed a rebuild

**Found by** a model tester, with the script `known-h6-jitter-slows-rebuild`.

**Symptom.** With 1 ms of jitter and no loss, a restarted backup copied 12 MiB/s, against 368 MiB/s with a constant delay of 1 ms. The source retransmitted 27% of its fragments, and its congestion window
stayed below 25 KB. Every transfer was affected.

**Causes.** Three limits turned a late packet into a lost one.

1. The reordering window was at most the smoothed round trip. Only packets that overtake others give samples, so that is far below the lag.
2. An ack covers 64 packets below the highest one. A later arrival was never acknowledged.
3. A receiver dropped every packet that was 128 below its highest. At 250 MB/s, 1 ms is 180 packets.

**Fix.**

1. If over a sixth of the packets of a direction lag by half a round trip, the packets of transfers wait for 1.5 times the usual lag of both directions (`GapTracker::get_frequent_lag`). Small calls keep the old window.
   Packets are settled in order, so beside small calls a transfer waits for at most 1 ms longer than they do.
2. The server acknowledges such a late packet with a lower `largest_acked`. Clients of every version already take that for a reordered ack, so nothing is negotiated.
3. The first packet that is 64 behind widens its receiver's window to 1,024, which allocates 128 bytes.

With real processes the rebuild now copies 170 to 250 MiB/s on a loaded host. In virtual time, on one seed, in MB/s before and after:

| Path | Requests of 1 MiB | Responses of 1 MiB | 8 requests of 64 KiB |
|---|---|---|---|
| Constant delay of 1 ms | 663, 663 | 422, 422 | 247, 247 |
| Jitter of 0.2 ms | 110, 991 | 558, 765 | 118, 988 |
| Jitter of 1 ms | 16, 561 | 18, 501 | 13, 341 |
| Jitter of 1 ms, and 1% loss | 16, 197 | 29, 233 | 13, 141 |
| Jitter of 3 ms | 5, 149 | 5, 29 | 4, 85 |
| 5% are 10 ms late | 2,469, 2,469 | 2,425, 2,425 | 2,221, 2,221 |
| 25% are 10 ms late | 26, 66 | 3, 66 | 28, 41 |

**Variants.** Waiting for every lag was rejected because of the row with 5%: a retransmission is far faster than those packets. A threshold of an eighth cut a path with 15% of its packets 1 ms late from 1,248 to 375 MB/s.
Without the bound of 1 ms, the p99 of small calls beside a transfer rose from 0.7 to 9 ms in the last row. With the longer of the two directions' lags instead of their sum, 3 to 5% of a response's fragments were still sent twice.
Round-trip samples from overtaken acks gained nothing. Withdrawing false losses from the congestion controller was not tried.

**Cost.** 8 bytes per connection, and 40 more in a client. In the last row, the p99 of small calls beside a transfer rises from 0.7 to up to 2.3 ms. `crpc-simulate-control` met the targets of 108 of 112 fresh scenarios before and after.

**Open.** Responses under 3 ms of jitter, and jitter with loss, stay well below the rate with a constant delay, and a response's window can need 0.5 s to grow. No false losses remain there; the cause was not traced. While a connection has held calls, its acks still cover only 64 packets.

Under 3 ms of jitter, responses reached about 150 MB/s after 0.4 to 0.5 s with three of four seeds. With the other they stayed at 10 to 20 MB/s for 1 s, and one of the three fell back to 40 to 80 MB/s for 0.5 s.
A constant delay of 3 ms gives 140 MB/s. The expected failure is `LargeResponsesKeepHalfOfTheirRateUnderJitterWithEverySeed`.

A new flow under jitter stays near 20 MB/s for 60 ms, until its first RTT probe has measured the delay floor.

**The test compared unequal things.** It rebuilt one backup twice. The second copy started on the connection to the previous process, lost its first chunks there, and repeated them after 150 ms, whatever the path.
Each rebuild now has its own shard, with the same limit: 106 to 188 ms at 15 start times, against 73 to 77 ms with the constant delay.

**Tests.** `RebuildTest.JitterSlowsARebuildLittleMoreThanAConstantDelay`, `ReorderedTransfer.*` and `PacketWindowTest.*`.
