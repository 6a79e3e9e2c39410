# A throwing callback suppressed a resolution at shutdown

**Found by** a model tester. Commit 5f3382d has it too.

**Symptom.** A retrying session's call waited for its resolution when its `Client` was destroyed. If the callback threw, `on_resolution` never ran.

**Cause.** During shutdown both run in one function, and the exception left it after the first.

**Fix.** The callback runs through `run_callback`, which logs the exception. A call with a known outcome does not reach that code.

**Test.** `RetryTest.DestructionReportsTheResolutionAlthoughTheCallbackThrows`.
