# An election timeout that follows the hosts' stalls

**The problem.** With the fixed 50 ms, [500 machines](where-the-time-goes.md) had over 400 needless takeovers per run, because a tenth of their hosts stall for 50 to 300 ms. With 500 ms they had 1 to 3, but
then every crash costs half a second, also on quiet hosts. A second fleet of 39 servers showed the shape: a third never stalled for over 20 ms, half for 20 to 40 ms, and the rest for up to 136 ms.

## The rule

A *stall* is the time by which a periodic message was late: a heartbeat or an entry at a backup, or a member's report at the primary. The timeout is `election_timeout`, plus 16 times what the second longest
stall of the last 30 s has beyond 10 ms, and at most 500 ms. So two stalls of 20 ms give 210 ms, and two of 40 ms the limit.

| Choice | Reason |
|---|---|
| The second longest | One pause says nothing about the next, and must leave the gap of a later crash at 50 ms. Delays that overlap, or follow within 50 ms, are one stall. |
| A factor of 16 | An idle host shows only short stalls, and the step to saturation brings long ones without a warning. |
| Only messages that arrive count | A crash gives no sample, and nor does a silence that the limit would not have covered. The late message of a deposed primary does count, so a needless takeover is a stall. |
| 500 ms | A call with the default timeout of 1 s outlasts the takeover. |
| Each replica has its own timeout, and none is sent | A takeover needs both backups, so the longer timeout of the two decides. A former primary knows its successor's stalls from its late reports. No message changes, so earlier releases take part with their fixed timeout. |
| A replica's own stalls do not count | The protocol's clock already skips them. They say nothing about the primary, and one slow backup would lengthen the gap of a crash for no gain. |

The adaptive value decides whether a peer counts as alive: the backup's silence, votes, seals, the primary's quorum, readiness, and how long a change of members may wait. Intervals stay with the configured value,
and so do the limits of 40 or 100 timeouts, which would otherwise reach a minute.

## Queues that heartbeats shared with clients

- After 17 ms without a response, requests returned to the peer's main port, where clients' datagrams wait. Heartbeats, votes and seals now go to the log port too. They also look that port up, which only entries did,
  so a new primary began with the main ports, just when all clients sent their watches there.
- A log thread that waits for a CPU was silent while the endpoint threads ran. They now answer the probe for it, for up to 500 ms.
- The kernel's queues and the CPUs remain shared. The timeout covers those.

## A lapse of the quorum

A primary that heard no majority for one timeout ended its serving period, which resets every connection. Commits and barriers do not need that. But clients that still reach a cut-off primary learn of its
successor only from its refusals. So it now reads the record every 15 ms during the lapse, and keeps its period while the store answers with its epoch, for up to 500 ms. New calls wait outside the log.
The gap of a primary that only its clients reach rose from 55 to about 60 ms.

**The cost if the majority stays away.** I had expected the waiting calls to end as `not_executed`. But an undecided command closes its connection before they are refused, so they are `unknown` too until a primary resolves them.
After the death of both backups a model tester counted 251 such calls, against 25 before. To refuse them first, the endpoint threads would have to delay that CLOSE until the log thread has returned every batch, which is not built.

That test first had a gap of 151 ms. One client lost the CLOSE of its connection, and probed rarely because all its calls were acknowledged. Any takeover could do that, so the CLOSE now leaves twice.

## Measurements

`StallingHostSeedTest` pauses all three replicas independently, in virtual time at 1% loss. Idle hosts stall for 5 to 60 ms every 0.4 s, and saturated ones for 10 to 300 ms and 45% of the time.
Cells are the takeovers in 10 s of saturation, for three seeds.

| | Fixed 50 ms | Adaptive |
|---|---|---|
| After 5 s of idle stalls | 20, 14, 15 | 0, 0, 0 |
| After no stall at all | 19, 17, 15 | 1, 0, 2 |

Of 60 seeds, none had a takeover in the first case, though their idle phases had 16 in all. The second case had 53, and at most 3 in a run.

On 99 real machines with default options, the fixed timeout had 15 and 8 takeovers in two runs, and the first failed 4,338 of 5.7 million calls. With this change, and others of the same day, five runs had no takeover and no failed call.

**The cost.** For 30 s after two stalls of the primary, its crash leaves a gap of up to 500 ms. Calls to a primary that has lost both backups are refused after 500 ms instead of 50.
If the response to a held call is lost, its client polls for it after up to half of the time that it has waited. At 3% loss, the last of 40 clients so finished up to 280 ms after a lapse of 0.4 s, where
reconnecting took under 80 ms. `BacklogLeavesPromptlyAfterTheShardHasRefusedForLong` is about refused connections, so it now submits its calls once the primary refuses.
