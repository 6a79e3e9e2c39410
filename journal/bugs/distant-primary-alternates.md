# A distant replica gains and loses the role twice a second

**Open. Found** in virtual time, while testing the [limit on handovers for slowness](handover-rules-alternate.md). One replica has a round trip of 56 ms to the others, against an `election_timeout` of 50 ms, and the clients reach only that one.
The role changed 39 times in 20 s, and 2 of about 4,000 calls succeeded.

**Cause.** The primary hands over for the cut-off clients, as it should, and the log shows no other handover. So the two near replicas take the role back in an election.
The likely reason is that a takeover takes round trips, each of which exceeds their timeout. Only stalls raise that timeout, and a distance is none.

| Variation | Changes in 20 s |
|---|---|
| A round trip of 40 ms | 2 |
| A round trip of 100 ms | 4 |
| All three replicas 56 ms apart | 2 |
| All three replicas 100 ms apart | 17 |
| An `election_timeout` of 150 ms | At most 2 |

**Why it stays.** Limiting the handovers would stop the changes, but leave these clients without a primary. The timeout would have to include the round trip to each peer, which changes every takeover's timing.

**Test.** `KnownIssueHandoverTest.DistantReplicaThatAloneIsReachableKeepsTheRole`. `PrimaryChoiceTest.LongerElectionTimeoutLetsADistantReplicaKeepTheRole` checks the advice.
