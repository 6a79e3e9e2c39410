# Ledger: a replica of the first release that misses the start never stops a replacement

**Found by** a model tester. Open.

**How it showed.** A named backup of 5f3382d was paused for 1 s while its primary restarted without flags. After 8 s of polls, the replacement still confirmed 213 calls in 2 s on a new ledger. It counted about 950 rejected handshakes.

**Cause.** `StandaloneGuard::check_handshakes` schedules no further check if the count is 0 at the end of the start delay.

**Suggested fix.** Keep checking, with a higher threshold. Any misconfigured named client could then stop an unnamed server, so the known issue may be the better choice.

**Test.** `KnownIssueReplicationReplacement.LateNamedReplicaOfTheFirstReleaseStopsIt`.
