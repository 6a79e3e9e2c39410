# A replica whose log thread hangs passes its probes

**Found** by a model tester, with the script `hung-log-thread-reported-ready`.

**Symptom.** A primary's `apply_command` hung, and a backup took over. After 25 s the hung replica still answered `/readyz` and `/healthz` with 200, and exported `is_primary` and `is_healthy` as 1.
So nothing restarted it, and its gauges suppressed the shard's alerts, even after the new primary had crashed.

**Cause.** Only the log thread updates the status and the gauges in `StatusPublisher`, and their readers do not check their age. `stuck_threads` counts only server threads.

**Fix.** A status expires 100 election timeouts after its publication, which is also when the peers give up on that thread. Its readers then clear the role, and set the gauge `is_log_thread_stuck`, which fails `/healthz` and raises `CrpcThreadStuck`.
`crpc cluster status` already showed the replica as unreachable, because the log thread answers that request.

**Cost.** One reading of the clock for each status. A command that takes over 5 s fails the probes of every replica while it runs.

**Test.** `ReplicaLagTest.ReplicaWhoseLogThreadHangsIsNotReady`.
