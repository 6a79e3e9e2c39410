# A hung disk blocked the stop of an idle replica

**Found by** a model tester, with the script `frozen-disk-blocks-idle-stop`.

**Symptom.** An idle backup with a frozen file system got SIGTERM. `Replica::stop` returned only when the file system thawed.

**Cause.** A regression of [the commit position that a clean stop saves](recover-applies-not-executed-calls.md). The stop wrote and synced it even if it was unchanged, and before the callbacks of `submit_command`.

**Fix.** The stop skips a position that the replica has written already, and saves a new one after those callbacks. A replica with a pending write still waits for its disk, as it did before the regression.

**Rejected.** Syncing an unchanged position: only every tenth write is synced, so most idle replicas would still wait for a hung device.

**Cost.** The kernel, not the stop, makes such a position durable. A power loss just after the stop can undo its last nine writes, as it can for a running replica. Only a recovery from a lone copy reads it.

**Test.** `DataDirectory.FinalCommitHintUsesTheDiskOnlyForANewPosition`. No test covers the order of the callbacks.
