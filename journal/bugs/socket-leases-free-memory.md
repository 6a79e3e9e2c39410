# A blocked socket kept free memory from the others

**Found by** a model developer, by reading, and shown in a unit test only.

**Symptom.** With 60% of the memory free, a socket finds no room for a response while another socket of its thread is in a slow handler. It then discards that response.

**Cause.** The sockets of a thread lease their memory from one total, until their poll ends. A check leased the margin that must stay free together with its amount,
and a failed check leased all that remained.

**Fix.** `Quota` compares with the total first, and leases only an amount that it admits. The check for a future response also leaves room for the unused slack of the other leases,
so that their next small call does not take its place.

**Cost.** One relaxed load per check. With several threads, refusals of large responses start 3/256 of the limit earlier.

**Test.** `SharedMemoryLimitTest.BlockedSocketLeavesFreeMemoryToTheOthers`. Two tests in virtual time passed without the fix, because simulated polls never overlap.

## A leased response was discarded

**Found by** a model tester, in the fix above.

**Symptom.** With two threads and a limit of 16 MiB, an inline handler took 200 ms while small calls of other connections filled the memory. Its usual response of 4 MiB ended as
`response_too_large` and `executed`.

**Cause.** The check that stores a response compared with the current total, so small calls that used their reserve revoked a part of the lease. An older cause: a nearly empty
server admitted the call without a lease.

**Fix.** Within its lease, a socket counts no more for the others than they held when it got that lease. A nearly empty server leases too. The lease ends when the handler returns,
so that a deferred call keeps no memory from the other sockets.

**Cost.** Two atomic additions per run of calls to a method with large responses; not measured. A nearly empty server refuses the second of two simultaneous inline calls if only one response fits.

**Test.** `ResponseLeaseTest.SmallCallsOfAnotherSocketDoNotRevokeTheLease`.
