# A loop on the socket descriptor missed the end of a lookup

**Found by** a model tester. In a `ppoll` loop on `get_socket_descriptor`, the first call to a host name waited for its whole timeout and blamed the resolver, 20 of 20 times.

**Cause.** The resolver's thread signals the wake descriptor, which such a loop does not have, and a held WELCOME had no timer.

**Fix.** While a WELCOME is held, the peer's timer polls the lookup after a quarter of the wait so far, from 0.25 to 200 ms. The same timer repeats a failed lookup.

**Cost.** About 30 timer events in the first second of a slow lookup, and five per second after it.

**Test.** `VerificationTest.NextDeadlinePollsTheLookupForALoopThatIsNotWoken`.
