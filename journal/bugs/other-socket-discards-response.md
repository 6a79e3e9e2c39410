# Each socket of a full server discards a response that another socket foresees

**Found by** a model tester.

**Symptom.** A server with two threads and a limit of 32 MiB returned 4 MiB from an inline method 20 times. Deferred requests then filled its memory.
The next call on the same connection was refused, but those on the seven other connections ran, and ended as `response_too_large` and `executed`. With one thread, all eight are refused.

**Cause.** Each socket has its own `MethodSet`, and so its own `large_response_bytes`. Where that is zero, `check_admission` skips the check for response memory.

**Fix.** The sockets of a server also share an estimate per method, which decays at most once per sample interval. Memory checks use the larger of the two, so small responses on other
sockets do not erase what one socket knows. Transfer admission keeps the socket's own. The script's eight calls are now refused.

**Cost.** One relaxed load per check, and a mutex about twice per millisecond and socket for a method with large responses.
Medians of alternating runs of `crpc-bench-closed-loop --style raw` on a busy machine, whose runs differ by over 20%:

| Server threads, response | Runs | Calls/s before | After |
|---|---|---|---|
| 1, small | 7 | 1.96M | 2.03M |
| 2, small | 7 | 2.06M | 1.86M |
| 2, small, repeated | 21 | 2.10M | 2.15M |
| 2, 4,000 bytes | 7 | 332k | 329k |

**Test.** `ResponseEstimateTest.ResponseSizeOfOneSocketAppliesToTheOthers`.
