# New sessions inherited a learned service name

**Found by** a model tester, as a regression of 6352898.

**Symptom.** A client opened a session per call, with a timeout of 100 ms. After the server had returned under another service name, all 44 calls failed as `wrong_service`.

**Cause.** A peer stayed while it searched for a route. A wrong service never ends that search, and no call lasted the 250 ms that detach the peer.

**Fix.** That condition is deleted.

**Open again,** until [handshakes outlasted their calls](../failing-peers.md). That condition had also let sessions of one call each leave a dropped flow to a single address, which fails in 5f3382d too: `ShortTimeoutTest.SessionsPerCallToASingleAddressLeaveADroppedFlow`.
Keeping only peers without a learned name was not tried.

**Test.** `VerificationTest.SessionAfterAWrongServiceStartsAnew`.
