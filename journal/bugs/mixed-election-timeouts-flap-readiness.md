# Mixed election timeouts make a backup's readiness flap

**Found by** a model tester on real processes, with the script `mixed-election-timeouts-flap-readiness`. During a rolling restart from 50 ms to 1 s, the last replica was ready in half of the samples. No call failed.

**Cause.** Heartbeats leave at a tenth of the primary's `election_timeout`, but a backup is ready only if it has heard one within its own.

**Fix.** A tail of `PeerReport` states each replica's option, and every member waits for the longest. Faster heartbeats were the alternative, but would have needed a timer of their own.
[The adaptive timeout](../adaptive-election-timeout.md) alone did not suffice, because it needs two late heartbeats first. A lower option now takes effect only when the last replica has it.

**Test.** `MixedTimeoutsTest.BackupWithAShorterElectionTimeoutStaysReady`.
