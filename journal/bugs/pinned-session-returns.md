# A pinned session worked again after a failback

**Found by** a model tester. A pinned session failed with `server_restarted` while the standby served, and returned `ok` again once the primary resumed. A pinned session that was
idle meanwhile got no error at all.

**Cause.** Each call compared the pin with the current connection, and nothing recorded that it had been broken.

**Fix.** When a peer accepts another server, its pinned sessions lose their pins for good. A change of addresses that is undone before any other server answers breaks no pin,
because no call can have run elsewhere.

**Cost.** One pass over the peer's sessions per handshake.

**Test.** `VerificationTest.PinnedSessionStaysFailedWhenItsServerReturns`.
