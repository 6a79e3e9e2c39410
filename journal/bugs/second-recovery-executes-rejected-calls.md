# A second recovery executed calls that the first one rejected

**Found** by a model tester, with the script `second-recovery-executes-rejected-calls`.

**How it showed.** Two machines failed, and the shard was recovered from a backup that lagged. Its new primary resolved the calls in flight as `not_executed`. Later that history was lost too, and the shard was recovered from the other backup's disk, which had returned.
8 to 12 of those calls took effect.

**Cause.** The wrong step was the first answer. After a takeover, the absence of a completion record proves that a call never runs. After a recovery it does not: the call can be committed in a copy that was left out.

**Fix.** A resolution states the first recovery generation of which the primary has every committed entry. If the call's connection is older, the client reports `unknown` instead of `not_executed`. A recovery by the serving primary is a takeover, so
that process keeps its earlier generation.

**Wrong guesses.** At first only the second recovery was seen as the place for a fix, and the bug stayed open.

| Option | Why not |
|---|---|
| Treat the entries as undecided | The discard value needs the first recovery's position. |
| Store that position in the record | The record's format is fixed, the store can be lost too, and a checkpoint beyond that position cannot be cut. |
| Refuse a copy that precedes a recovery | It is the only data that is left. |

**Cost.** A resolution is 8 bytes longer. At first such a call was not repeated either, which was [a regression](new-call-after-recovery-is-unknown.md).

**Limit.** Clients and primaries of version 0.2.0 lack the field, so the tool still says when a copy precedes a recovery.

**Tests.** `RecoveryResolutionTest` in `replica_test`. It replaces an expected failure which required that the second recovery drops those entries.
