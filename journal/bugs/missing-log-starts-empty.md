# A directory that had lost its only segment passed for a new one

**Found** by a model tester, with the script `missing-log-starts-empty`. The docs say that a replica with a missing file does not start. Without its only segment it started empty, and logged nothing. Nothing was lost, because
the directory got a new id.

**Cause.** A directory without a segment or a checkpoint counted as new, although it had a marker.

**Fix.** The marker is created after the first segment, and `marker.group` without a log is damage. The previous release created `marker` first, so that file alone proves nothing.

**Test.** `MissingOnlySegmentIsReported` in `storage_test`.
