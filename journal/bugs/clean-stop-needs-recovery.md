# Whether copies could start depended on the order of a clean stop

**Found** by a model tester, with the script `clean-stop-needs-recovery`. Three replicas were stopped one after the other, the primary first, and their directories were moved by copying. The docs promised a start, but after 6 to 18
of 30 stops the shard needed `crpc shard recover`. Nothing was lost.

**Cause.** A backup's takeover cleared the record's final flag, and that backup stopped before it could set the flag again.

**Fix.** The flag also [caused a loss](etcd-restore-hidden-by-probes.md), so it was removed instead of repaired. Copies of two or three directories now always need the command, and the docs say so. A primary that stops still
records its last commit, which exposes snapshots from just before the stop.

**Cost.** The automatic start on copies is gone. The script was changed accordingly: with the same stops, every round must refuse calls, and the recovery must keep every update.

**Tests.** `CopiesAfterACleanStopNeedARecoveryThatLosesNothing` in `consensus_test` and `operations_test`.
