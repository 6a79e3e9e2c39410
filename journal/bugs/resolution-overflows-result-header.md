# A result near 1 GiB overflowed the result of its resolution

**Found by** a model tester, from reading the code. It was not run at that size.

**Symptom.** The client would have got a truncated finding, and later calls of the batch other calls' results.

**Cause.** A result's size has 30 bits. A command's was checked, but a resolution adds the input and earlier findings, and the text of an exception had no
check.

**Fix.** Such a record resolves to `response_too_large` and `executed`. The text of an exception is cut.

**Cost.** A result within 2 MiB of 1 GiB, with its input, is not delivered after a takeover.

**Tests.** `ARecordThatCouldOverflowTheResultOfAResolutionIsReportedAsTooLarge`, `AnOversizedResultIsAnAbortInsteadOfAnAllocation`.

A model tester later showed it on real processes, with the script `result-near-1-gib-never-resolves`, which passes with this fix.
