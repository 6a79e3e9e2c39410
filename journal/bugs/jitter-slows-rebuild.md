# Jitter between replicas slows a rebuild (open)

**Found by** a model tester, with the script `known-h6-jitter-slows-rebuild`.

**Symptom.** With 1 ms of jitter and no loss, a restarted backup copies 12 MiB/s, against 368 MiB/s with a constant delay of 1 ms. The shard survives no further failure meanwhile. Commands of 64 KiB fall from
2,000 to 120 per second. In virtual time, a copy of 16 MiB takes 1.5 s instead of 77 ms.

**Cause, from counters and from reading the code.** Reordering counts as loss: the source retransmits 27% of its fragments, and `CongestionController` cuts the window in each round. `LossRecovery` caps its
reordering window at the smoothed round trip, and a late acknowledgement never withdraws a counted loss.

**No fix was tried yet.**

**Test.** `JitterSlowsARebuildLittleMoreThanAConstantDelay`, an expected failure.
