# A list of one address crashed a client that had a session to that address

**Found by** a model tester (`one-address-list-crashes-client`).

**Symptom.** SIGSEGV at the first balanced call or retry of the list's session.

**Cause.** Both names have the same text, so they share a peer. The session decided from its own name that it had a choice of addresses, and the balancer then read the peer's name, which has no state.

**Fix.** The session decides from its peer's name.

**Cost.** None.

**Test.** `SingleAddressTest.ListAndAddressWorkInEitherOrder`.
