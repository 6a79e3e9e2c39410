# Each socket of a full server discards a response that another socket foresees

**Found by** a model tester. It is open.

**Symptom.** A server with two threads and a limit of 32 MiB returned 4 MiB from an inline method 20 times. Deferred requests then filled its memory.
The next call on the same connection was refused, but those on the seven other connections ran, and ended as `response_too_large` and `executed`. With one thread, all eight are refused.

**Cause.** Each socket has its own `MethodSet` (`src/core/server/call_dispatcher.h:105`), and so its own `large_response_bytes`. Where that is zero, `check_admission` skips the check for response memory.

**Test.** `ResponseSizeOfOneSocketAppliesToTheOthers`.
