# Four regressions of the new handover rules

**Found by** a model tester on real processes, within an hour of [those rules](../choosing-the-primary.md).

| Script | Symptom | Cause | Fix |
|---|---|---|---|
| `long-election-timeout-never-hands-over` | With an `election_timeout` of 1 s, a primary that no client reached stayed | Observations left only at ticks, and expired in between | The observer schedules its own turns, and an observation causes one at the primary |
| `distant-backups-never-take-over` | The same with a round trip of 60 ms between the replicas | A prompt answer meant 50 ms in all | It means 50 ms beyond the shortest ping |
| `new-connections-block-handover` | Five new connections per second kept such a primary for the first minute of its epoch | Any opening counted as the reconnection after a takeover | That takes 50 per second |
| `one-slow-query-causes-handover` | One query of 480 ms looked like a slow host | The window of the work time was shorter than that of the pings, and lost its start in a long operation | It covers the pings, and keeps the sample before it |

**Tests.** `UnreachablePrimaryHandsOverDespiteALongElectionTimeout`, `UnreachablePrimaryHandsOverToADistantBackup`, `FewNewConnectionsDoNotKeepAPrimaryThatMostClientsCannotReach` and
`SingleLongQueryCausesNoHandover` of `PrimaryChoiceTest`.
