# Payments: a file size limit ended a shard without a message

**Found by** a model tester.

**How it showed.** Under `RLIMIT_FSIZE`, a write to the journal ended the shard with `SIGXFSZ`. Nothing was lost.

**Cause.** The program ignored only `SIGPIPE`. The test of a full disk passed because its shard inherits Python's disposition.

**Fix.** It ignores `SIGXFSZ` too, so the write fails as on a full disk.

**Cost.** None.

**Test.** `test_shard_reports_a_file_size_limit` in payments_test.py.
