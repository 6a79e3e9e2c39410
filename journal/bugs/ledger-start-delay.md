# Ledger, partly open: calls that were held during the start ran after their deadline

**Found by** a model tester, before the change was released.

**How it showed.** After a drained restart of a server without replication, 320 calls with a timeout of 100 ms ended as `unknown`, and then ran.
Others timed out in the client's queue or overflowed it.

**Cause.** The server [held every call for 200 ms](ledger-replacement-without-flag.md), ignored deadlines and cancellations, and so filled each session's slots.

**Fix.** A call is held, and later run, only while it is not cancelled and has over 200 ms left. The others are refused as `server_draining`, the status
that a restart gives anyway.

**Cost.** A call with a timeout of 200 to 400 ms may be refused although it could have waited.

**Failed attempt.** Held calls still fill a session's slots, so its queue overflows above 80,000 calls/s. Holding at most 16 ended that, but refused 9,546 calls of the
documented `serve &` and `load`, and failed four network tests that start the same way. The server cannot see the client's queue: until it answers, a closed loop that fills its slots looks like an open loop that will overflow.

**Tests.** `ReplicationStartDelay.*`, and the expected failure `KnownIssueReplicationStartDelay.HeldCallsOverflowNoQueue`.
