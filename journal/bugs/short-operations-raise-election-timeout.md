# Commands of 15 to 21 ms counted as stalls

**Found by** a model tester on real processes, with the script `short-operations-raise-election-timeout`. On healthy hosts the [election timeouts](../adaptive-election-timeout.md) rose to 97 ms, which doubled the gap of a crash.

**Cause.** A turn chose the silent peers before it had advanced the time of consensus. On an idle replica the probe therefore left one tick late, and the heartbeat after such a command arrived before the answer that would have excused it.

**Fix.** The probes leave after that step. The script's timeouts stay at 50 ms, and its gap is 46 to 50 ms.

**Cost.** An idle replica now probes after 12.5 to 17.5 ms of silence, as a busy one did already, so a lost heartbeat causes a probe more often.

**Test.** `StallingHostTest.OperationsOfAFewHeartbeatIntervalsDoNotRaiseTheTimeout`.
