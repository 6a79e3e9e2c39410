# A recovery counted a joiner as a second copy

**Found** by a model that reviewed [the rule for uncommitted entries](recover-applies-not-executed-calls.md). A primary is cut off together with a joiner, and sends it an entry. The other two members take over, report that call as `not_executed`, and are lost. The recovery kept the entry, because two processes had it.

**Cause.** Two copies stand for a majority only if both are those of members.

**Fix.** A status has the process's member id and directory id. If the store's record is current, the tool counts only a member, or a process with a member's directory or a copy of it.

**Cost.** A status is 16 bytes longer.

## If the record is not current

A restored record lacks the members that joined after its backup, and a new record has none. The same two directories could then be those of a primary and a joiner, or of two members that have confirmed the entry, so the tool counted every copy.

**Fix.** A directory [stores the epoch in which it is a member's and a backup's](recover-applies-not-executed-calls.md#a-backups-entries-are-never-rejected). Without a current record, a second copy counts only as far as it states that itself. A comparison of indexes now also needs equal epochs.

A sync before a new member first counts would have been exact, but delays each change of members and needs a new message. The fact is written in the background instead. If it is missing, the entry is undecided and the tool asks.

**Cost.** The tool can now ask although all three disks are there: if the store was lost too, and all replicas crashed during a move or within milliseconds of a takeover. That was 5 of 1,730 recoveries in the simulator, whose faults aim at those moments. Executing the entries then loses nothing.

**Limit.** A directory that version 0.2.0 has written last lacks the fact, and still counts.

**Tests.** `RecoveryDiscardsAnEntryThatOnlyAJoinerAlsoHas`, `RecoveryOnARestoredStoreDiscardsAnEntryThatOnlyAJoinerAlsoHas` and `RecoveryKeepsAnEntryOfTwoMembersAfterAFailedTakeover` in `consensus_test`.
