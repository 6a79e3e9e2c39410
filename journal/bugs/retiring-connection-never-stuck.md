# A key rotation during a blocked handler stopped a session for 30 s

**Found by** a model tester. The release has it too.

**Symptom.** An inline handler blocked, and the client rotated its key within 0.35 s. The session whose slots were on that connection had no success for 30 s instead of 1.5 s, while
another session was served.

**Cause.** Only a completed route search shows that a thread is stuck. The acks of other connections [spared that search](blocked-first-connection.md) for a silent current connection, but
not for a retiring one.

**Fix.** They also spare it for a silent retiring connection with the same route and incarnation, until that is found stuck. The script's outage is now 1.53 s.

**Cost.** None on the data path.

**Test.** `ParallelConnectionsTest.BlockedConnectionReleasesItsSlotsAfterAKeyRotation`.
