# `set_credentials` waited for a blocked thread of a `Client` or a one-thread server

**Found by** a model tester. With a callback or handler that blocked for 4 s, the call took 3.8 to 3.9 s. The server then still ran a call that the
revoked key had sent 1.8 s after the revocation.

**Cause.** The [earlier fix](revocation-waits-for-stuck-thread.md) relied on another thread of a pool to find the stuck one. The keys were an
ordinary task, which runs after the poll has read its socket, and the grace period started only then.

**Fix.** The caller waits for at most five checks of 100 ms. The keys are an *urgent task*, which a poll runs before it reads its socket, and again
between taking submitted calls and transmitting them. The grace period counts from the call.

**Cost.** Two checks of an empty queue per poll. In five alternating runs on a loaded machine, the median rate of inline echo calls at depth 256 was 5.2 million per second
against 5.3 before, within a spread of 4.4 to 7.3.

**Tests.** `ClientKeyChangeTest.BlockedClientThreadAppliesTheKeysBeforeLaterCalls`, `BlockedServerThreadAppliesARenameBeforeLaterCalls`, and
`StuckThreadTest.OnlyThreadOfAServerGetsNoNewGracePeriodForARevokedKey`.
