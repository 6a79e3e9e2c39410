# Large results make a shard refuse small commands of the same method (open)

**Found by** a model tester, with the script `large-results-refuse-small-commands`. It is a cost of [the hard limit of records](large-command-results-stop-all-replicas.md).

**Symptom.** 45 clients each send one small command with a result of 7 MB. About a quarter of another client's calls of that method fail as `server_overloaded` during the burst, although their results are small. If the 45 clients crash, or are
idle at a takeover, the refusals last until their records expire. Version 0.2.0 refused none of these calls, but had no bound on its memory.

**Cause.** Apply must decide before a command runs. Both kinds of call have the same method, a small input and a connection without records, so any rule that admits one admits the other.

| Attempt | Outcome |
|---|---|
| Reject only the methods that have returned large results | [Done](exited-old-clients-block-all-commands.md). Other methods keep working. The script uses one method: 106 of 360 calls failed. |
| Let every method use the reserve up to the hard limit | Built. The test passes with 32 and 36 crashed clients. With 37 the records are full, and the shard refuses the commands of every method, which is [the earlier bug](exited-old-clients-block-all-commands.md). Not kept. |
| Admit connections whose earlier results were small | Not built: all clients of the script start with a small result, and a new client has no history. |
| Raise the limit | Not built: it only changes the number of clients, and breaks the promised 256 MiB. |
| Run the command, and store no large result | Not built: a takeover would lose the response of an executed command, and the results of one entry would be unbounded again. |
| Throw from `allocate_result` | Not built: the command may have changed the state by then. |
| Hold the commands at the primary until there is room | Not built: the records of a crashed client stay for minutes, so the calls would time out instead. For a burst, a retrying session has the same effect. |

No rule can do better. A replica has a fixed limit, must keep the result of each executed command until its client has it, and cannot tell a crashed client from one that is cut off. Any command of the method that it admits can turn out as large as the
others, so it must refuse all of them at some point, whatever their results would have been. A refusal is `not_executed`, and the only outcome that breaks no promise.

The limit stays, because without it a burst stops all three replicas, and again at each replay. A complete fix needs the application to state a result's size before Apply.

**Test.** `KnownIssueReplicaMemoryTest.LargeResultsOfManyClientsDoNotBlockSmallCommandsOfTheirMethod`, an expected failure.
