# Drops lasted for seconds after simultaneous handshakes

**Found by** a model developer ([server identity](server-identity.md)). 300 clients with a service name of 64 bytes, or 400 without one, connect together
through 100 Mbit/s and a 64 KB queue. About 14% of the datagrams are then dropped for over 3 s.

**Cause.** Probably every sender takes its first round-trip sample behind the full queue, and so sees no queue.

**Status.** Open.

**Test.** `KnownIssue.DropsEndAfterSimultaneousHandshakesWithALongServiceName`.
