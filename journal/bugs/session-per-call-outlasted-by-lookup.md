# A session for each call never outlasted a slow lookup

**Found by** a model tester, before the change was released.

**How it showed.** Each request opened a session, and made one call with a timeout of 20 ms. The resolver took 30 ms. All 124 calls timed out, although the server was healthy.

**Cause.** The fix of [a failed lookup](failed-lookup.md) closed a handshake that awaited its lookup once no call was queued. That erased the peer, so the next session met the same process as a new one.

**Fix.** Such a handshake closes only after the lookup has failed.

**Cost.** It may complete a connection that no call uses.

**Test.** `VerificationTest.SessionsThatEndBeforeTheLookupReachTheServer`.
