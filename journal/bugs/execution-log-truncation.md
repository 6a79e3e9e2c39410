# Truncating the execution log killed the ledger

**Found by** a model tester.

**Symptom.** After `truncate` or logrotate's `copytruncate` on the file of `--execution-log`, the next call ended the server with `SIGBUS`,
and a standalone server's balances with it.

**Cause.** Writers store into a shared mapping, which then lay beyond the end of the file.

**Fix.** A `SIGBUS` handler replaces that block with anonymous memory, and the writer stores the entry again in a new block. If that fails,
the call is refused before its effect. The truncated range is a hole, which reads as padding. A `write` per entry would need no handler, but
costs a system call per call.

**Cost.** Two stores to a thread-local variable per logged call.

**Test.** `ExecutionLogTest.ServerContinuesAfterATruncation`.
