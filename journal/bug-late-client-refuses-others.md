# One client's short timeout got another client's calls refused

**Found by** a model tester. At 3% load, one client made calls of 60 ms with a timeout of 50 ms. A quarter of another client's calls to the same method,
which took 20 ms of their 1 s, failed with `server_overloaded`.

**Cause.** The server cannot see the application's queue, so it takes late answers as evidence of one. The first client alone thus confirmed an overload
of the method. The limit then admitted only half of the measured throughput, which on an idle server is the offered load and not the capacity.

**Fix.** The rule that transfers already had now covers deferred calls: a connection is refused only after one of its own calls has taken over half of
its timeout, until one finishes in a quarter. A real queue delays every connection, so each is limited after its first answer.

Two other rules were considered and not built. Ending the overload at a fast answer comes too late for a burst, whose calls all arrive before it.
Refusing only timeouts below the longest latency fails as soon as the late client's calls are the longer ones.

**Cost.** During a real overload, a new connection is not limited until its first slow answer. Sessions that share a connection share the verdict.

**Test.** `FeasibleLoad.LateCallsOfOneClientRefuseNoCallOfAnother`.
