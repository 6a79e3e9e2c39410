# A replica with a stuck thread ignored SIGTERM and SIGQUIT

**Found by** a model tester, with the script `stuck-replica-outlives-liveness-probe`. The supplied Kubernetes file would have waited a day for it, and the systemd unit for ever.

**Cause.** The replica had handed over and could be spared, but stopping a server waits for its threads.

**Fix.** Once its shard can spare it, or at SIGQUIT, `crpc-ledger` exits with status 1 if it has not stopped 10 s after its drain timeout. The library cannot do that, because the process is the application's.
The liveness probe has a grace period of its own, for a replica that cannot even hand over, and a startup probe keeps it from ending a slow start. Kubernetes itself was not run.

**Test.** `Replication.ReplicaExitsAlthoughAThreadIsStuck`.
