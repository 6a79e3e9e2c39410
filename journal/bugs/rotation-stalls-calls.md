# Calls waited for the handshake of a key rotation

**Found by** a model tester. Step 2 failed about 1,000 calls at a 10 ms round trip, 30,000 calls/s and a 50 ms timeout. A client with
several keys failed calls at every step.

**Cause.** `set_credentials` retired each connection that did not use the first key, before its successor existed. New calls waited for the
search for a key, the handshake and the first ack.

**Fix.** The successor starts as a parallel connection, so it goes to the same server process, and replaces the old connection after its
first ack. If it fails, or gets no answer for 1 s, the old connection retires as before. So does one whose key the client has dropped.

That alone left about as many failures, because the calls then queued behind the initial congestion window. The successor therefore also
inherits the congestion state of the small calls, and asks for the same sequence window in its first datagram. Transfers start from the initial window.

**Cost.** Idle connections reconnect at once, where they used to close. A client uses the old key for two more round trips.

**Tests.** `RotationTest.CallsDoNotWaitForTheConnectionWithTheNewKey`, `RotationTest.ConnectionWithTheNewKeyKeepsTheWindows`,
`RotationTest.OldKeyIsLeftAlthoughTheHandshakeWithTheNewOneFails`
and `ManyKeysTest.RotationOfALaterKeyDelaysNoCall`.
