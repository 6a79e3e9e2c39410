# A stuck thread held up the revocation of a key

**Found by** a model, with the [chaos harness](../chaos-harness.md). The documents had it as a limit.

**Symptom.** While one thread of a server was stuck, `set_credentials` did not return. The sockets of that thread and of every later one
kept serving the removed key.

**Cause.** `set_credentials` visited the threads in turn, and each changed only its home sockets.

**Fix.** The caller validates the keys, and posts them to every socket and thread at once, under a mutex that keeps successive changes
in order. Whichever thread runs a socket next applies them. The call does not wait for a stuck thread. A removed key's grace period
counts from the call, so a socket that a handler held gets no new one.

A blocked thread of a `Client`, or of a server with one thread, [was fixed later](key-change-waits-for-blocked-thread.md).

**Cost.** None on the data path.

**Tests.** `StuckThreadTest.DelaysNoRevocationAndDoesNotRestoreOlderKeys` and `SocketOfABlockedHandlerGetsNoNewGracePeriodForARevokedKey`.
