# `crpc` aborted, or hid its exit code, when it could not write

**Found by** a model tester.

**Symptom.** With standard error full or closed, every error ended in `SIGABRT`. With standard output full, `call --json` exited with 1
after an unknown outcome, instead of 3. A closed pipe gave `SIGPIPE`. A script could not tell whether the handler may have run.

**Cause.** `fmt::print` throws if a write fails, also inside the catch blocks of `main`. A failed flush replaced any exit code with 1.

**Fix.** The print functions do not throw, and `SIGPIPE` and `SIGXFSZ` are ignored. A write error changes only exit code 0, to 1. `ping`
stops at the first one.

**Cost.** None.

**Test.** `ToolTest.UnwritableOutputKeepsTheExitCode`.
