# A long command resets every client connection of the shard

**Found by** a model tester on real processes, with the script `long-command-resets-all-connections`. With 3,000 connections and one command of 100 ms per second, 87% of the calls failed, 455 of them as `unknown`.
With 1,000 connections none failed, but thousands were resolved over new connections. One run of the script on later code failed no call either: 4,854 were resolved, and the slowest took 0.66 s.

**Cause.** Both backups apply the command at the same time, and answer no heartbeat meanwhile. The primary loses its quorum, and `CommandPipeline::end_outdated_period` ends the serving period, although the epoch
stays the same. That retires all connections. `BusyPrimaryProbe` covered only a busy primary.

A first burst of `submit_command` shows it too: 64 commands enter the log before their cost is known. Of 3,000 commands of 1 ms in simulation, 248 succeeded, 68 ended as `unknown`, and the rest were refused.
A second burst succeeded.

**Fix.** The primary probes silent backups as they probe it, and their endpoint threads' answer counts as a response. The period also outlasts a lapse of the quorum of up to 500 ms, while the store
confirms the epoch; see [the adaptive timeout](../adaptive-election-timeout.md#a-lapse-of-the-quorum).

**Tests.** `LongCommandKeepsTheConnectionsOfOtherClients` and `ColdBurstOfSlowSubmittedCommandsSucceeds` of `BusyLogThreadTest`.
