# An idle client's first call after a recovery stayed `unknown`

**Found** by a model tester, with the script `new-call-after-recovery-is-unknown`. It was a regression of [the previous fix](second-recovery-executes-rejected-calls.md).

**How it showed.** Clients were idle during a recovery, and called the healthy shard 2 s later. Each first call, command or query, ended as `outcome_unknown`. A recovery without a loss did the same if the primary crashed afterwards.

**Cause.** The call left on a connection of the earlier generation, and the client ended every unrecorded call of such a connection. That forbade too much. Only a final `not_executed` can be contradicted by a second recovery. A repetition cannot
double the effect: the recovered log has fenced the old connection, and a later recovery continues either that log or the other copy.

**Fix.** The client repeats the call, and marks it, so that a later `not_executed` from any source becomes `outcome_unknown`. The opening of a connection lists the methods of `register_query`, whose calls get no mark.

**Cost.** An opening's response grows by a count, and by 8 bytes for each such method. The mark is in `CallExtras`, because `Call` has no spare bit, so a successful call without extras runs no further instruction.

**Tests.** `RecoveryResolutionTest` and `RefusedRepetitionTest` in `replica_test`.

## Still open

A marked call that expires or is refused stays `unknown`. In two cases it cannot have run, but the client has no proof. These options were considered, and none was built.

| Case | Option | Why not |
|---|---|---|
| It was submitted after a recovery with a loss | Compare its age with that of the recovery | That depends on the clocks of two hosts. A former primary and a backup can also still be committing behind a partition. |
| | Take the reset of the restarted process as proof | Its predecessor may have received an earlier copy of the datagram, and a lost machine sends no reset. |
| | Probe an idle connection before its next call | Every rare call would take a second round trip. |
| The primary has changed since a recovery without a loss, which only the recovering process knows of | Tell the backups | They forget it at a cold start. |
| | Keep the first intact generation in the log and in snapshots | This is the complete fix. It needs a new entry version. |

**Tests.** `KnownIssueRecoveryOutcomeTest`. A query that the application's own Prepare makes counts as a command here.
