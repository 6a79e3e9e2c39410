# A long command resets every client connection of the shard (open)

**Found by** a model tester on real processes, with the script `long-command-resets-all-connections`. With 3,000 connections and one command of 100 ms per second, 87% of the calls failed, 455 of them as `unknown`.
With 1,000 connections none failed, but thousands were resolved over new connections. One run of the script on later code failed no call either: 4,854 were resolved, and the slowest took 0.66 s.

**Cause.** Both backups apply the command at the same time, and answer no heartbeat meanwhile. The primary loses its quorum, and `CommandPipeline::end_outdated_period` ends the serving period, although the epoch
stays the same. That retires all connections. `BusyPrimaryProbe` covers only a busy primary.

A first burst of `submit_command` shows it too: 64 commands enter the log before their cost is known. Of 3,000 commands of 1 ms in simulation, 248 succeeded, 68 ended as `unknown`, and the rest were refused.
A second burst succeeded.

**No fix was tried yet.** The period could last across a lapse of the quorum, because commits and barriers already ensure safety. The primary would also have to probe busy backups.

**Tests.** `LongCommandKeepsTheConnectionsOfOtherClients` and `ColdBurstOfSlowSubmittedCommandsSucceeds` of `KnownIssueBusyLogThreadTest`, expected failures.
