# Calls waited for the backoff of a handshake that had outlasted its calls

**Found by** a model tester, as a regression of 0fbf7bd.

**Symptom.** After an outage of 400 names with two addresses each, about 310 calls with a timeout of 20 ms failed after the first success, the last after 330 ms.

**Cause.** The handshakes continued for their route searches, with 250 ms between HELLOs. A new call joined one, and expired before its next HELLO.

**Fix.** A new call replaces such a handshake, so its HELLO leaves at once, as in 5f3382d. The search belongs to the peer, and continues. The script now has no such failure.

**Test.** `VerificationTest.CallsToManyShardsSucceedShortlyAfterAPartition`.
