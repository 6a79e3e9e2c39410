# A file size limit killed `crpc-ledger`

**Found by** a model tester.

**Symptom.** When `--execution-log` reached `RLIMIT_FSIZE`, the server ended without a message, and its ledger was lost.

**Cause.** The kernel raises `SIGXFSZ` for such a write, and the program blocked only `SIGPIPE`.

**Fix.** It blocks both. The write then fails, and the server refuses calls as with a full disk.

**Cost.** None.

**Test.** `ExecutionLogTest.FileSizeLimitRefusesCallsAndKeepsTheServerRunning`.
