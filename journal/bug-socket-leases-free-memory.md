# A blocked socket kept free memory from the others

**Found by** a model developer, by reading, and shown in a unit test only.

**Symptom.** With 60% of the memory free, a socket finds no room for a response while another socket of its thread is in a slow handler. It then discards that response.

**Cause.** The sockets of a thread lease their memory from one total, until their poll ends. A check leased the margin that must stay free together with its amount,
and a failed check leased all that remained.

**Fix.** `Quota` compares with the total first, and leases only an amount that it admits. The check for a future response also leaves room for the unused slack of the other leases,
so that their next small call does not take its place.

**Cost.** One relaxed load per check. With several threads, refusals of large responses start 3/256 of the limit earlier.

**Test.** `SharedMemoryLimitTest.BlockedSocketLeavesFreeMemoryToTheOthers`. Two tests in virtual time passed without the fix, because simulated polls never overlap.
