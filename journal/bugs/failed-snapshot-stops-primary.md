# A failed `write_snapshot` made the primary refuse calls

**Found** by a model tester, with the script `failed-snapshot-stops-primary`.

**Symptom.** One replica restarted, and `write_snapshot` threw on the other two. From 30 s to 70 s later, the primary refused every call as "writing a snapshot, which no backup could supply".

**Cause.** A source's failure was only logged, so `CopyScheduler` waited for the copy's timeout, which doubles each time. After two copies without a byte it made the primary the source, and the primary did not serve until that copy had timed out too.
The primary had to infer from the absence of bytes what was wrong, and always assumed a blocked path.

**Fix.** A new message, `CopyReport`, states at each tick why a copy makes no progress. A field in `BackupReport` was not possible, because release 0.2.0 rejects a longer report. It rejects the new message too, which changes nothing there.

| Report | The primary | It becomes the source after |
|---|---|---|
| The source has failed | ends the job, and retries after 50 ms, doubling up to 10 s. It prefers the other backup. | 30 s |
| None, or the chunks are still being sent | waits for the timeout | 30 s |
| `write_snapshot` is running | waits for the timeout | 300 s |
| A cancelled snapshot still runs on the source | ends the job, and retries as above | 300 s |
| The same on the recipient | ends the job, and retries as above | never |

The last three rows became necessary with the [cancellation that does not block](cancelled-snapshot-blocks-log-thread.md): such a replica now responds, and would look like a blocked path.
Each failure of the primary as the source doubles these times, up to 64 times. If its chunks do not arrive either, it stops after 10 s instead of the doubled timeout. If its own cancelled snapshot keeps running, it hands over.

**What remains.** The primary refuses calls for as long as its own `write_snapshot` runs before it throws. A backup whose `write_snapshot` always throws writes no checkpoint of its own.
The expected failures are `PrimaryServesUntilItsWriteSnapshotThrows` and `DirectoryKeepsItsSizeIfWriteSnapshotThrows`.

A `write_snapshot` that hangs leaves `/healthz` at 200. Failing that probe was rejected: the backup still acknowledges entries, and while the third replica is being rebuilt, its restart would cost a shard in memory its majority.

**Tests.** `PrimaryServesAfterWriteSnapshotHasThrown`, and one for each row in `DefaultSnapshotTest`.
