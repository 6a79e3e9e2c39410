# With standard output full, `crpc-ledger` ignored signals

**Found by** a model tester.

**Symptom.** When the reader of its output had stalled, `serve` neither reloaded keys after SIGHUP nor drained after SIGTERM. `load` could be ended only by SIGKILL.

**Cause.** The signals are blocked, and the one thread that waits for them also wrote to standard output.

**Fix.** `LineWriter` writes on a thread of its own. `serve` only queues its lines, and waits up to 2 s for them at exit. `load` and `cluster` wait for the reader
of their results without a limit, but exit with 1 after a termination signal.

**Cost.** One idle thread. A reader that stalls for over 2 s misses the final statistics of `serve`, and one that is 1,024 lines behind misses the oldest.

**Test.** `Serve.FullStandardOutputDoesNotDisableSignals`.
