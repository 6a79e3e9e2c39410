# A fast clock disabled the comparison of checksums

**Found by** a model tester, with the script `fast-clock-disables-divergence-check`.

**Symptom.** After one command with a clock that was an hour ahead, a diverging backup kept running.

**Cause.** Replicas kept a checksum whenever the log's time crossed a quarter of a second. That time stood still, so loaded replicas had no mark in common.

**Fix.** They also keep the last two odd multiples of each power of two among the indices, which gives a recent common mark at any rate and lag. The marks by
time stay, because version 0.2.0 has only those.

**Cost.** One store per entry, and up to 2 KiB more per report.

**Tests.** `WorksWhileTheLogsTimeIsAheadOfTheClocks`.
