# A chaos run that missed its recovery was never checked for safety

**Found by** a model's reading of `run_faults.py`.

**Cause.** The timeout left `record_cluster` before the manifest was written, so the checker never ran. A repeated execution in such a run
would have been reported as a slow recovery.

**Fix.** A timeout ends the faults and counts as a failure. Paused processes resume and flags are reset, and the record is then finished and checked.
A run in which a process crashes, or does not exit, still has no complete record; it fails with that cause.

**Test.** `tests/chaos/run_faults_test.py`.
