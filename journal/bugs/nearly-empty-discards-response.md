# A nearly empty server runs calls whose foreseen responses do not fit

**Found by** a model tester.

**Symptom.** With a limit of 16 MiB, a method returned 15 MB successfully. While another call held 0.9 MB, all of its next 10 calls ran and ended as `response_too_large` and `executed`,
inline and on the worker pool. If the other call holds 1.2 MB, all are refused.

**Cause.** Below a sixteenth of the limit, `ServerMemory::lease_response_bytes` and `PublishedMemory::try_reserve_bytes` admit a response that does not fit.
They assume that no later call would find more memory, which holds only for an empty server.

**Fix.** A nearly empty server only omits the margins of the check. It runs a call whose response does not fit only if that size could not fit an empty server either,
because only a call that runs lowers the estimate. The check also counts the entry that holds the response. The script's 10 calls are now refused.

**Cost.** After a response of over 7/8 of the limit, all calls of its method are refused while other calls leave no room for another.

**Limit.** A size within 256 bytes of what an empty server holds, or 4 KiB in a worker's second check, counts as one that never fits.

**Tests.** `NearlyEmptyServerRefusesAResponseThatDoesNotFit` of `ResponseAdmissionTest` and `PublishedMemoryTest`. `NoResponseSizeMakesAnEmptyServerRefuseCalls` guards against permanent refusals.
