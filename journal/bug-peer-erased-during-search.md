# With 400 silent servers, a session per call never failed over

**Found by** a model tester, as a gap in 0fbf7bd. 5f3382d has it too.

**Symptom.** 93% of the calls still failed after 3 to 6 s, although every second address was healthy.

**Cause.** With many silent servers a search takes up to 2 s. The handshake closed after 1 s, and the peer was erased with its search.

**Fix.** A searching peer stays until 1 s after its last session. None of the script's 5,999 calls fails now.

**Test.** `VerificationTest.SessionsOfOneCallEachFailOverOnManyShards`.
