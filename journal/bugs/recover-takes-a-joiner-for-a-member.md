# `recover` took a joiner for a member if it was the best copy

**Found** by a model tester, with the script `recover-takes-a-joiner-for-a-member`.

**How it showed.** A primary and a joiner were cut off during a move. The backups took over, resolved the last calls as `not_executed`, and were lost. The tool recovered from the joiner without asking, and 116 to 120 of those calls took effect.

**Cause.** An entry counted as decided if two members had it. The tool checked only the second copy's membership. This was the third bug of that rule, after [a joiner as the second copy](recover-counts-a-joiner.md) and [one directory twice](recover-counts-one-directory-twice.md).

**Fix.** The rule is deleted. The suggested repair, to count distinct members, would have left a fourth case: a joiner that starts on a copy of a member's directory has that member's directory id. Only a replica knows in which role it
stored an entry, and a backup [already states that](recover-applies-not-executed-calls.md#a-backups-entries-are-never-rejected).

The review found one more way. Among equal logs the tool took the first, and a copy that does not know its commits offers no discard value. It now prefers one that does.

**Why the simulator missed it.** `rejected-entry` checked what the replicas state, but not what the tool concludes. It now also gives the tool each group of processes that have a replaced entry, in each order. With the old rule 54 of 20,000 seeds fail, and without it none of 50,000.

**Cost.** The tool asks in more cases: after a failed takeover during a move, and if the backups' directories are of version 0.2.0.

**Open.** The whole log is still kept if the store shows no later epoch. A rollback of the store that goes unnoticed can hide one, which 4 of those 50,000 seeds did, so the check skips rollbacks. The expected failure is `RolledBackStoreLetsNoRecoveryExecuteARejectedEntry`.

**Tests.** `RecoveryFromAJoinerDiscardsAnEntryThatOnlyThePrimaryAlsoHas`, `JoinerOnACopyOfAMembersDirectoryDecidesNoEntry` and `ToolPrefersAnEqualCopyThatKnowsItsCommits` in `consensus_test`.
