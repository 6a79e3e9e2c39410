# A rolled-back store restarted a finished move

**Found** by `crpc-simulate-consensus`, as `changed-entry` in one of 200,000 fresh seeds.

**Symptom.** A primary finished a move, and was cut off with the replaced member. The other two took over and committed. The store was then rolled back to the record with the next members, and an operator changed an address twice. The deposed primary
committed other entries with the replaced member.

**Cause.** The operator's writes raised the revision above the one that the primary knew, so it took the old members for a newer change. It notices a revision that was written twice only if it reads exactly that one.

**Fix.** A move starts only with an epoch. A process that knows a record without next members therefore rejects a later one of that epoch that has them, and reports an outdated store. Any other change of members replaces only processes that have stopped, so undoing it creates no second majority.

**Test.** `RolledBackStoreDoesNotRestartAFinishedMove` in `consensus_test`.
