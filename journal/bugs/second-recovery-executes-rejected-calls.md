# Open: a second recovery executes calls that the first one rejected

**Found** by a model tester, with the script `second-recovery-executes-rejected-calls`.

**How it shows.** Two machines fail, and the shard is recovered from a backup that lagged. Its new primary resolves the calls in flight as `not_executed`. Later that history is lost too, and the shard is recovered from the other backup's disk, which has returned.
8 to 12 of those calls take effect.

**Cause.** The returned copy knows its entries as committed, and they were. The first recovery discarded them, but only the log that is now lost says where it did so.

**What was considered.** Nothing was built except a sentence in the tool's proposal.

| Option | Why not |
|---|---|
| Treat the entries as undecided | The discard value needs the first recovery's position. |
| Store that position in the record | The record's format is fixed, and its commit position is overwritten every second. The copy's checkpoint can also lie beyond that position, and cannot be cut. |
| Refuse a copy that precedes a recovery | It is the only data that is left. |

**Test.** `KnownIssueOperatorRecoveryTest.SecondRecoveryKeepsNoEntryThatTheFirstHasDiscarded`.
