# A recovery overwrote a shard that had moved

**Found** by a model tester, with the script `recover-overwrites-moved-shard`. A shard moved to three new machines, and the store was restored from before the move. `recover` called a former member the best copy and named no better one. That process deposed the serving primary, and 701 of 2,708 confirmed updates remained.

**Cause.** The tool asked only the restored record's addresses, and not even its next members. The replica knew the newer record, and silently used its addresses.

**Fix.** A status has the replica's newest record, and the tool asks every address that a replica names, until it finds no more. It then sends a plan with the cluster id, the log position and the addresses, which the replica executes or refuses. Without a plan, as from the previous tool, a replica that does not serve refuses if the shard has moved.

A former member that has restarted knows only the restored record. So each process whose store is outdated contacts that record's addresses: a primary with heartbeats, and any other with vote requests, whose senders the status lists.

A serving primary now keeps its members, and takes over as after a handover. With itself as the only member, it would have lost the commits of a candidate whose swap the restore had erased. It also waits for one confirmed round, because it may have been paused.

**Guessed wrongly.** At first only a process that knew a record of its own contacted the outdated addresses. The simulator found, in 8 of 20,000 seeds, a replica that restarted on a store that was created anew and whose address was then replaced.

**What remains.** If no process at a new address runs and no running one has read the newer record, nothing names those addresses. The tool then says which epochs the best copy lacks, as far as the former members remember them, and tells the operator to start any replicas at new addresses first.

**Cost.** A status is about 300 bytes longer. On a shard without a current record, `status` can wait for one more timeout per round of new addresses.

**Tests.** `RestartedFormerMemberLeadsTheToolToThePrimary`, `RestartedFormerMemberLeadsTheToolToTheLastBackup`, `FormerMemberRefusesARecoveryWithoutAPlan`, `ReplacedReplicaLeadsTheToolToItsCopyAfterTheStoreIsLost`, `ToolWarnsOfAMoveThatNoRunningReplicaKnows` and `ToolAsksTheNextMembers` in `consensus_test`, and the simulator's check `recovery`.
