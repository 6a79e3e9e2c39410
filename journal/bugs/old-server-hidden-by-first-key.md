# A 0.1.0 server looked like a wrong key unless its key came first

**Found by** a model tester (`old-server-hidden-by-first-key`).

**Symptom.** The call waited for its timeout and failed as `authentication_failed`, instead of `incompatible_peer` at once.

**Cause.** Protocol 2 reads only the key of a HELLO's header, and reports its version only under a key that it has.

**Fix.** A rejection from protocol 2 makes the client send one short HELLO under each other key. It recognizes such a rejection by a range of key ids in a field that is now zero.

**What failed.** The first fix assumed that protocol 2 always states that range. It does so only if the HELLO has a feature bit, which now lies in the random `client_id`. The second asked after any
rejection, and tripled the HELLOs of a client with wrong keys, which `ManyKeysTest` forbids. The client now always sets the bit.

**Cost.** `client_id` has 23 random bits instead of 24.

**Test.** `HandshakeTest.OlderServerThatLacksTheFirstKeyIsIncompatible`.
