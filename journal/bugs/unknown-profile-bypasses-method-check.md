# A move or a cold start let a command into the log that other members lacked

**Found** by a model tester, with the scripts `move-bypasses-method-check` and `cold-start-bypasses-method-check`.

**How it showed.** Only the primary had a new command. One call of it was committed when the other replicas moved, or when all three restarted and that primary submitted it at once. Both backups stopped at it, again at each restart.

**Cause.** A member that had not reported its methods yet counted as having all of them, for one round trip.

**Fix.** A new address inherits what the removed one lacked, as [a restarted process](restart-bypasses-method-check.md) does. A new primary starts to serve only once each member's address has reported. It waits for at most 1 s, and only for
a member that answers the log's requests. At a cold start it also waits one election timeout for a silent one.

**Rejected.** Refusing each method that was never applied until all members have reported. A replica that restarts while another is dead would then refuse all commands as the next primary, and a new shard would refuse its first calls.

**Cost.** A cold start, or a handover to a replica that has just joined, can take one round trip longer. Other takeovers have the reports already.

**Open.** A member that stays silent for that long still counts as having every method. One such member can stop, and the other two serve. The expected failure is `NewCommandStopsNoMemberThatWasSilent`.

**Tests.** `ACommandStaysRefusedWhileTheMembersThatLackItMove`, `ACanaryThatWinsAColdStartRefusesItsNewCommand` and `AMovedMemberLacksTheMethodsOfItsPreviousAddressUntilItReports` in `replica_test`.
