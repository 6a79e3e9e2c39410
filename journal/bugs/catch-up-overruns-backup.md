# A backup that caught up was sent more entries than it could keep

**Found** by `crpc-simulate --limits`, with a `max_log_bytes` of 256 KiB.

| Seed | Symptom | Cause |
|---|---|---|
| 1003860 | A backup had not caught up 25 s after its slow link had ended. | It ignored entries while twice `max_log_bytes` were unapplied. The primary repeated them only after a timeout that had doubled to 800 ms, so the backup was idle for half of the time. |
| 1001591, 1000217 | A backup's disk was full, behind a slow link or after a hung sync. | The window of entries was 8 MiB for every `max_log_bytes`, and the directory must hold all of it. |

**Fix.** The backoff ends when such a backup has room again. The window is twice `max_log_bytes`, between 1 and 8 MiB, so the defaults are unaffected.

Repeating the entries at that moment failed: with a `max_log_bytes` of 64 KiB, each batch looks like an overrun, and the repetitions filled a slow link.
Sending nothing to a backup with so many unapplied entries was rejected. The source of a large snapshot keeps more, by a limit that the primary does not know, and commits may depend on it.

**Cost.** With a `max_log_bytes` of up to 512 KiB, a shard logs at most 1 MiB per round trip and sync.

**Tests.** `LimitSeedTest`.
