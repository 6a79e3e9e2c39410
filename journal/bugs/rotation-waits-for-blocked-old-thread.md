# After a key rotation, a client could not leave a blocked thread of an earlier release

**Found by** a model tester, in [the fix for a partition](rotation-during-partition.md).

**Symptom.** One of two threads of an f66760e server was blocked. After a rotation, every call of 16 of 32 sessions timed out in the handshake.

**Cause.** Every HELLO named the abandoned connection, which steered it to the blocked thread. No connection remained that could detect that thread.

**Fix.** While route probes are answered and HELLOs are not, every second HELLO omits the predecessor, [now only for such a server](omitted-predecessor-holds-two-entries.md). The client ignores one refusal for `max_connections` per such HELLO,
so it keeps its entry of a full server. The script failed 2 of 2 trials, and now none.

**Cost.** The first call waits for the route probes, which start after 250 ms. In 3 of 4 trials, 1 of 32 first calls missed its timeout of 1 s; the next succeeded. After such a wait, a real refusal can be reported up to eight HELLOs late.

**Tests.** `HandshakeLeavesItsBlockedThread` and `HandshakeWaitsForItsBlockedThreadIfTheServerIsFull` of `AbandonedConnectionTest`.
