# The TLS key log was readable by every user

**Found** by a model tester, as a lead. With `SSLKEYLOGFILE` set, the file with the secrets of the connections to etcd got mode 0644.

**Cause.** libcurl creates it with `fopen` when it is initialized.

**Fix.** The etcd client first creates the file with mode 0600. One that exists keeps its mode, because other programs share the variable.

**Test.** `TlsKeyLogIsReadableOnlyByItsOwner` in `operations_test`.
