# A recovery undid the operator's replacements

**Found** by a model tester, with the script `recover-undoes-replace`. Two machines were lost and the store was restored. The operator replaced both addresses, and `recover` silently put the dead ones back, so the shard stayed down.

**Cause.** The replica preferred the addresses of the record that it remembered if that had a higher revision. After a restore, revisions do not say which write came later.

**Fix.** The tool chooses, prints each change and passes the addresses in its plan. Where the two records differ, it prefers an address that answers, then one that the operator has written and no primary has acted on, and then that of the lost record. The replica swaps only a record with the addresses that the tool has seen, and reads the store at once, so a `replace` just before or after the command is kept too.

**Tests.** `RecoveryKeepsTheAddressesThatTheOperatorHasJustWritten` and `RecoveryUndoesNoReplacementAfterTheProposal` in `consensus_test`.
