# `crpc_session_call` truncated a method id to 16 bits

**Found by** a model tester, by reading.

**Symptom.** The result of `crpc_derive_method_id`, passed to `crpc_session_call` or `crpc_session_call_blocking`, silently called the method with its low 16 bits as the number.

**Cause.** Their parameter is a `uint16_t`, and C converts without a warning.

**Fix.** Two new functions take 64 bits, and macros map the old names to them. Widening the parameter in place would break built programs, because the calling convention leaves the upper bits of the register undefined.

**Cost.** The old symbols remain. A program that is built with the new header needs the new library.

**Test.** `CApiTest.CallTakesTheWholeIdOfANamedMethod`.
