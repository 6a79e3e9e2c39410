# Idle workers used up a server's address space

**Found by** a rerun of the script for [the abort on a failed allocation](allocation-failure.md), which failed again in 9 of 11 runs. The release has that abort for other causes.

**Symptom.** A ledger with 1 GiB of address space aborted in a small allocation, before it had served any request. Idle, it mapped 1,334 MiB; commit 5f3382d maps 238 MiB.

**Cause.** To detect `exit` in a handler, each worker created a thread-local object at its start. That allocates, and glibc maps an arena of 64 MiB for each
thread that does. The first reading of the stack trace, the known abort on small allocations, named only the effect.

**Fix.** A worker creates the object before its first call. The script then passed in 10 of 10 runs.

**Cost.** One test of a thread-local flag per call on a worker.

**Test.** `AddressSpaceTest.IdleWorkersMapOnlyTheirStacks`.
