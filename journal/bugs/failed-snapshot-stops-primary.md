# A failed `write_snapshot` makes the primary refuse calls (open)

**Found** by a model tester, with the script `failed-snapshot-stops-primary`.

**Symptom.** One replica restarted, and `write_snapshot` threw on the other two. From 30 s to 70 s later, the primary refused every call as "writing a snapshot, which no backup could supply".

**Cause.** A source's failure is only logged, so `CopyScheduler` waits for the copy's timeout, which doubles each time. After two copies without a byte it makes the primary the source, and the primary does not serve until that copy has timed out too.
By the code, every third copy repeats this, for up to 640 s.

**No fix was tried yet.** A source could report its failure to `Consensus`, which would end the job at once and back off.

**Test.** `PrimaryServesAfterWriteSnapshotHasThrown`, an expected failure.
