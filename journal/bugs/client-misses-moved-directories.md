# An active client never learned of backups that had moved with their data directories

**Found by** a model tester on real processes, with the script `active-client-misses-moved-directories`. Both backups moved, and the primary was killed 10 or 50 s later. 1,503 of 1,512 calls then failed. With release 363c3cb2, none did.

**Cause.** I had [dropped the periodic map](../client-control-traffic.md), because every change of the members raises the epoch. That was wrong: a process with a member's directory replaces it within the epoch.

**Fix.** When a member gets an address that an opening of this epoch may have lacked, the primary retires its connections. The next reply tells the client, whose next call opens a new connection and gets the location.

Refusing the next call would teach a rare caller one call sooner. But a refusal delays that call by 10 ms and starts watches at the backups, and it would not reach a caller of ordinary methods.

**Cost.** One handshake and one opening per active connection and move. Nothing is sent in the steady state.

**Test.** `MovedReplicasTest.ClientWithCallsLearnsOfBackupsThatMoveWithTheirDirectories`.
