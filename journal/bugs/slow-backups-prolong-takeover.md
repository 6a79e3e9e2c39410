# A backup's unapplied commands prolong a takeover

**Found** by a model tester, with the scripts `slow-backups-prolong-takeover` and `rolling-restart-at-high-load-fails-calls`.

**Symptom.** Both cases have a load of 80% of the primary's log thread, and the shard is `healthy` in both.

- The backups need 1.5 times as long per command as the primary. When it was killed after 30 s, no call succeeded for 8 to 10 s.
- Three equal replicas with 1 GiB of state get a rolling restart. The handover stopped the shard for about 2 s, and thousands of calls failed. None failed at 30% load.

**Cause.** A backup acknowledges an entry before it applies it, and a new primary serves only after it has applied its whole log. Admission, health and the pre-vote knew only bytes: 4 MiB were 40 s of these commands.
A handover did wait, but stopped once a round of catching up took over 3/4 of the previous one. That ratio is the load, so above 75% the backlog that a copy leaves on its source and its recipient counted as applied.

**Fix.** `LagMonitor` measures the age of the oldest committed entry that a process has not received, synced or applied. Each process has one for itself, and the primary one for each peer. No message changed.
[The rules](../../docs/agreement.md#lag-and-health) for readiness, health, handovers, stops and the pre-vote all use it. `AppendThrottle` makes every wait end, by limiting the work that the faster backup has not applied.

| Option for the throttle | Verdict |
|---|---|
| Refuse calls whose timeout is short beside the lag | Not built. A client with a timeout of a minute could still cause a backlog of many seconds. |
| Append nothing while the lag is too long | Not built. After a copy both backups lag by its duration, so the shard would stop for seconds. |
| A window of bytes | Failed in `crpc-simulate --limits`. With a tenth of the commands large, one of them paid for dozens of small ones. The offsets of compacted entries were also inexact, and the window grew from 12 to 290 KB in 2 s. |
| A window of entries | Not built. Entries fill up as soon as calls wait, which would multiply the backlog. |
| A window of calls | [Blocked cheap calls](throttle-blocks-cheap-calls.md) behind a backlog of slow ones. |
| **A window of expected time, which shrinks by 1/8 of what is applied** | Chosen. A load below 7/8 of the backup's capacity does not notice it, so a rolling restart at 80% refuses nothing. |

**Wrong guesses.**

- The primary subtracts the round trip from a peer's lag. It first took the median, which follows a change over a hundred samples: with a round trip that had risen to 56 ms, it throttled a shard without any backlog. It now takes the latest sample.
- One limit of 1 s served both readiness and health. A backup behind a slow link that lacked under half a second of entries then prolonged a takeover to 1.2 s. Health now has a limit of 200 ms for receiving, and for the faster backup's applying.
  Stalls raised that limit to the election timeout, but a takeover waits for that timeout and then for the entries: 1.14 s with seed 1000223 of `crpc-simulate --limits`. It now rises to half of the timeout.
- Only the faster backup had a window. Under an overload of three equal replicas, the other one then kept its backlog, and a step of a rolling restart had not ended after 60 s. It now gets a window too, if it is about as fast as the saturated
  shard. With a copy of about 1.2 s, each step then takes 12 s. Waiting for every slow backup would let one bad machine set the shard's rate.
- A backup that resumed after a pause dated the missed commits from that moment, and a model tester saw it stay ready for 1 s. After a silence of over 1 s, a lag of 100 ms now suffices.
- A member that had just been allowed to stop counted as healthy until it was silent. A simulated operator then killed a second replica, and lost a shard in memory. A request to stop now ends `is_healthy`.
  The primary still published that up to 10 ms late, and with seed 1000105 of `crpc-simulate --limits` the member had restarted by then. It now publishes at once.

**Cost.** While both backups are slower than the load, calls are refused that the primary alone could have served. A backlog of 1 s under a full load costs an eighth of the goodput for 9 s, so a rolling restart at a load of 95% refused 5% of the calls. A rebuilt replica is ready later: at a load of 80%, after five times the duration of its copy.
A drain can last that long too.

**Tests.** `ReplicaLagTest` and `SlowBackupTest`.

## Open: long commands

The figures are from virtual time, with commands of 100 ms and the default election timeout of 50 ms.

**`is_healthy` flaps.** A backup answers nothing during a command, so it counts as silent. On equal replicas at loads of 20, 50 and 80%, the shard is not healthy for 10, 69 and 23% of the time, as before the throttle.
A longer limit for silence would also report a shard with a crashed backup as healthy, which lets an operator stop a second replica. With an `election_timeout` of 250 ms, they stay healthy.

**Slower backups stay behind.** Lag is measured in `RunTime`, which advances by at most two ticks per poll. So the primary does not count most of its own commands, and throttles late. With backups of 150 ms at a load of 80%, they are up to 8 commands behind.
Calls pause for up to 0.95 s, and for 1.2 to 1.7 s after the primary is killed (six runs, which differ in the time of the kill). Without the throttle, calls paused for 0.25 s, but the backlog grew without a limit, and a kill after 20 s stopped the shard for 4.4 s.
Real time was not tried: equal replicas are two such commands apart, which is four times the throttle's limit, so the limits would have to follow the duration of a command.

**Tests.** `ShardStaysHealthyDuringLongCommands` and `SlowerBackupsKeepUpWithLongCommands`.

## Open: a copy beside far slower backups

Commands take 1 ms on the primary and 10 ms on both backups, at a load of 80% of the primary. Neither backup applies during a copy, so the throttle is off, and a copy of 1 s adds 7 s of backlog. The window then shrinks by an eighth of what
is applied. The first two steps of a rolling restart took 63 and 68 s. Before the throttle they took 9 and 31 s, but `is_healthy` ignored the backlog: two drains did not end within 60 s, and calls paused for 11 s.

| Option, none built | Obstacle |
|---|---|
| Keep the window during the copy | The shard would stop for the whole copy. |
| Shrink the window faster | Equal replicas would refuse calls after each copy at a load of 80%. |
| Keep the throttled rate during the copy | It needs a measured rate and a timer, which the windows do not have. The backlog would be that of equal replicas. |

**Test.** `RebuildBesideFarSlowerBackupsEndsWithin30Seconds`.

## Open: restarts at a high load

The throttle gives a restarted replica an eighth of the capacity to catch up. A load above 7/8 therefore loses calls in a rolling restart: about 1,700 in `RollingRestartNearTheCapacityRefusesNoCall`, at 95% with copies of about 1 s.

A lower load is not throttled, so the backlog of a copy ends only at the spare rate, and a drain waits for that. At 80% and with a copy of over 4 s, `DrainDuringARebuildEndsWithin20Seconds` takes 20.3 s.
