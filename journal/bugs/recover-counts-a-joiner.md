# A recovery counted a joiner as a second copy

**Found** by a model that reviewed [the rule for uncommitted entries](recover-applies-not-executed-calls.md). A primary is cut off together with a joiner, and sends it an entry. The other two members take over, report that call as `not_executed`, and are lost. The recovery kept the entry, because two processes had it.

**Cause.** Two copies stand for a majority only if both are those of members.

**Fix.** A status has the process's member id and directory id. If the store's record is current, the tool counts only a member, or a process with a member's directory or a copy of it.

**Cost.** A status is 16 bytes longer.

## Open: the record is not current

A restored record lacks the members that joined after its backup, and a new record has none. The same two directories can then be those of a primary and a joiner, or of two members that have confirmed the entry. Counting only the listed members would discard confirmed updates although all three disks are there, so the tool counts every copy. It also compares only indexes, so an older backup with a longer log of an earlier epoch counts too.

To tell them apart, a directory would have to store that it is a member's before it first counts toward a commit. That was not built: it adds a sync to each change of members, and the directories of version 0.2.0 lack the fact.

**Tests.** `RecoveryDiscardsAnEntryThatOnlyAJoinerAlsoHas` and `RecoveryKeepsAnEntryOfTwoMembersAfterAFailedTakeover` in `consensus_test`. `RecoveryOnARestoredStoreDiscardsAnEntryThatOnlyAJoinerAlsoHas` in `known_issues_test` is an expected failure.
