# The default log lost messages that the release wrote

**Found by** a model tester.

**Symptom.** Nothing was written if standard error had `FD_CLOEXEC`, as after `freopen(path, "we", stderr)`. A process that called `abort` or `_exit` right after
an error lost that line in 59 of 60 runs.

**Cause.** Two earlier fixes. [One](closed-standard-stream.md) took `FD_CLOEXEC` as the sign of a file that had reused descriptor 2.
[The other](stuck-report-cascade.md) left every write to a background thread.

**Fix.** The log writes to `fileno(stderr)`, as the release did, so it writes nothing after `fclose(stderr)`. The logging thread itself writes what fits without waiting
for a reader, with `SIGPIPE` blocked. Only the remainder is queued, and later lines until the queue is empty.

| Stream | Write |
|---|---|
| Regular file | `writev` |
| Socket | `sendmsg` with `MSG_DONTWAIT` |
| Pipe | `pwritev2` with `RWF_NOWAIT` |
| FIFO, terminal, or a pipe without `RWF_NOWAIT` | A second, non-blocking open file description. If it cannot be opened, the line is queued. |

Waiting for the background thread was rejected: on a busy machine each line would cost an endpoint thread two waits for a core.

**Cost.** About six system calls per line. As in the release, a hung file system blocks a thread that logs to it, and a file that a program opens after `close(2)`
is its standard error: the kernel cannot tell that from a redirection. A crash loses the lines that wait for a full output.

**Tests.** `BlockedOutputTest.DefaultLog*`. `DefaultLogDoesNotWriteToAFileThatReusedItsDescriptor` required the loss with `FD_CLOEXEC`; it now reuses the descriptor after `fclose`.
The case of `close(2)` stays open, as `KnownIssueBlockedOutputTest.DefaultLogSkipsAFileThatIsOpenedAfterClose`.
