# Network tests counted a parallel connection as a reconnection

**Found by** CI: `KernelMtu.FallsDuringAResponseWithoutIcmp/Ipv6` once saw two handshakes under ThreadSanitizer.

**How it showed.** 96 runs on free cores passed. With 12 ThreadSanitizer processes on four cores, at least 7 of about 840 runs of the `KernelMtu`
tests failed that way, in three different tests.

**Cause.** The test was wrong. A temporary log line showed that each of those 7 runs had opened a parallel connection: the slowed
server reported that the client saturated one of its two threads. No connection was lost and no route changed. `handshakes_completed`
counts parallel connections too. The first guess, a false verdict of a stuck thread during the MTU black hole, was wrong.

**Fix.** After each poll the fixture records the id of the session's established main connection. `expect_only_one_connection` requires one
id and no lost connection. The `KernelAddress` tests had the same assertion, and now share this one. A server with one thread would also
have removed the failure, but with it the steering that these tests cover. The same stress then gave no failure in 1,152 runs.
