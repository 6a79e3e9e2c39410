# With 400 silent servers, a session per call never failed over

**Found by** a model tester, as a gap in 0fbf7bd. 5f3382d has it too.

**Symptom.** 93% of the calls still failed after 3 to 6 s, although every second address was healthy.

**Cause.** With many silent servers a search takes up to 2 s. The handshake closed after 1 s, and the peer was erased with its search.

**Fix.** Each call [starts a new handshake](search-backoff-delays-calls.md), which keeps the peer and its search for another second. The script passes.

**Failed attempt.** Also keeping every searching peer was not needed, and [kept a learned service name](searching-peer-keeps-name.md).

**Test.** `VerificationTest.SessionsOfOneCallEachFailOverOnManyShards`.
