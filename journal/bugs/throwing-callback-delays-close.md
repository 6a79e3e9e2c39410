# A throwing callback delayed the close of a retrying session

**Found by** a model tester. With ten calls in a backoff, the first callback threw, and the others completed up to 5.4 s after `close`.

**Cause.** One loop ran all callbacks, and the exception was caught only around that loop.

**Fix.** Each callback is guarded by itself, and its exception is logged. It costs nothing.

**Test.** `RetryTest.CloseEndsEveryBackoffAlthoughCallbacksThrow`.
