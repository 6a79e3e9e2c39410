# Dropping a key during a lookup aborted the client

**Found by** a model tester. The last step of a key rotation fell into a slow lookup, and the client ended with an uncaught `std::out_of_range`.

**Cause.** A WELCOME is held until the lookup ends. Its key was checked on arrival only, and the connection's keys were later derived from a key that had left the ring.

**Fix.** The key is checked again when the WELCOME is accepted. If it is gone, a new connection repeats the handshake, which costs one round trip.

**Test.** `VerificationTest.HandshakeIsRepeatedIfItsKeyIsDroppedDuringTheLookup`.
