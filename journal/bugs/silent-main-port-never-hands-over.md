# A primary whose main port was silent kept its role for ever

**Found by** a model tester on real processes, with the script `unreachable-main-port-never-hands-over`. One inline handler blocked the only server thread, or a firewall dropped the datagrams to the `listen` port.
4,536 of 4,575 calls failed in 15 s. Release 363c3cb2 handed over after 2.6 s.

**Cause.** Heartbeats use the log ports, so no election started. The backups send their [observations](../choosing-the-primary.md) to the main port, and count no cut-off client unless it answers promptly.
That protects a saturated primary, but a dead port looked the same.

**Fix.** The reports that the primary fetches each second also have that count, and do not pass its main port. It hands over once they have shown cut-off clients for 1.5 s, in which no call, opening or observation has arrived.
A saturated primary receives those late, but it receives them. That guess was wrong for ordinary handlers of 20 ms at twice the capacity, which delayed the observations by seconds in virtual time.
So the rule [now compares the counts, and exempts a saturated server](one-client-keeps-blocked-primary.md). The wire is unchanged, so a backup of 0.2.0 can be the successor.

A finite handler may block each new primary in turn. So this counts as a handover for slowness, after which the limit is 10 s for a minute.

**Three more faults of the same kind.**

| Fault | Fix |
|---|---|
| A replica learned a peer's log port only when it first sent to that peer. A backup so could not seal a primary with a silent main port, which it needs if the third replica is down. | It takes the port from each report. |
| A drain chose a backup with a silent main port, and the shard then served nobody. | A backup that replicates, but has left a request for a report unanswered for a second, gets no handover. After a more recent fault, the first rule moves the role on. |
| Such a backup left the shard `healthy`, although a takeover could have chosen it. | After three rounds of silence the primary logs it, and the shard is `degraded` until the port answers. |

**Cost.** A handler that blocks the only server thread for over 1.7 s can cause one handover per minute, and one of over 10 s each time. A real second fault within that minute lasts 11 s.

**Tests.** `PrimaryChoiceTest.PrimaryWhoseMainPortIsBlockedHandsOver`, the four after it, and `BlockedBackupTest`.
