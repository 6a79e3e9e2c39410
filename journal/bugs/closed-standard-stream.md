# With standard output closed, the ledger overwrote its execution log

**Found by** a model tester.

**Symptom.** After `crpc-ledger serve --execution-log FILE >&-`, the log lacked about 167 of 1,004 confirmed calls, and had ids that were
never issued.

**Cause.** The log got descriptor 1, and the program printed over its records. Any program's file could get descriptor 2 in the same
way, and receive the library's warnings.

**Fix.** When the library is loaded, it opens a placeholder (`O_PATH`) for each closed descriptor from 0 to 2. Reads and writes on it fail
with `EBADF`, as before. That covers the ledger, the `crpc` tool, the payments journal and applications. A rule about `FD_CLOEXEC` for a process that closes standard
error later [was removed again](default-log-loses-messages.md).

**Cost.** None.

**Tests.** `ExecutionLogTest.ClosedStandardOutputOverwritesNoEntry` and `BlockedOutputTest.DefaultLogDoesNotWriteToAFileThatReusedItsDescriptor`.
