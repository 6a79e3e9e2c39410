# Fixed: the load generator reported 100% failures at full goodput

**Found by** a model tester: `bench/run overload/workers` printed "failed 100%" in every overloaded row, at 5dc1139 too.

**Cause.** The bug was in `crpc-ledger load`, not in the library. It leaves successful slow calls out of the percentiles, and computed `failure_fraction` from the same samples.
That benchmark makes only slow calls, so one failure gave 100%. Goodput was not affected.

**Fix.** Successful slow calls count for the fraction. At twice the capacity it is now 42%, in one run of 3 s that starts with an empty queue.

**Test.** `LoadRecorder.CountsSuccessfulSlowCallsInTheFailureFraction`.
