# A nearly empty server runs calls whose foreseen responses do not fit

**Found by** a model tester. It is open.

**Symptom.** With a limit of 16 MiB, a method returned 15 MB successfully. While another call held 0.9 MB, all of its next 10 calls ran and ended as `response_too_large` and `executed`,
inline and on the worker pool. If the other call holds 1.2 MB, all are refused.

**Cause.** Below a sixteenth of the limit, `ServerMemory::lease_response_bytes` (`src/core/server/server_memory.h:49-52`) and `PublishedMemory::try_reserve_bytes` admit a response that does not fit.
They assume that no later call would find more memory, which holds only for an empty server.

**Test.** `NearlyEmptyServerRefusesAResponseThatDoesNotFit`.
