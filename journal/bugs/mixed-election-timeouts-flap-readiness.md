# Mixed election timeouts make a backup's readiness flap (open)

**Found by** a model tester on real processes, with the script `mixed-election-timeouts-flap-readiness`. During a rolling restart from 50 ms to 1 s, the last replica was ready in half of the samples. No call failed.

**Cause.** Heartbeats leave at a tenth of the primary's `election_timeout`, but a backup is ready only if it has heard one within its own.

**Not tried.** A tail of `PeerReport` with each replica's timeout, and heartbeats at a tenth of the smallest. Heartbeats leave on the tick of consensus, which also measures pauses and silence, so they would need a timer of their own.

**Test.** `BackupWithAShorterElectionTimeoutStaysReady`, an expected failure.
