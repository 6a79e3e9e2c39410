# A transfer just after a change of the primary was refused

**Found by** CI. On a loaded host, `TransferMovesThePrimary` failed in 52 of 160 runs, and in none at f9c9dc78. `crpc shard transfer` answered that a backup of a healthy, idle shard "has not caught up".

**Cause.** The backup reported the commit of the epoch's first entry before it had applied it. A peer's first report has to show everything applied that is committed, so that entry counted as a backlog until the next heartbeat.
Which change made this order frequent was not traced.

**Fix.** A peer's first report may lack the latest commit. The test then passed 240 of 240 runs under the same load.

**Test.** Only that test shows it, and only by chance.
