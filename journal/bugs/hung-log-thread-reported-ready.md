# A replica whose log thread hangs passes its probes (open)

**Found** by a model tester, with the script `hung-log-thread-reported-ready`.

**Symptom.** A primary's `apply_command` hung, and a backup took over. After 25 s the hung replica still answered `/readyz` and `/healthz` with 200, and exported `is_primary` and `is_healthy` as 1.
So nothing restarted it, and its gauges suppressed the shard's alerts, even after the new primary had crashed.

**Cause.** Only the log thread updates the status and the gauges in `StatusPublisher`, and their readers do not check their age. `stuck_threads` counts only server threads.

**No fix was tried yet.** An outdated status could fail both probes and clear those gauges.

**Test.** `ReplicaWhoseLogThreadHangsIsNotReady`, an expected failure.
