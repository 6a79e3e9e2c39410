# Slots follow the commit time

**The problem.** A default session adds slots while its round trips show no queue, and a commit of 3 ms looked like one. So it [kept 32 calls in flight](bugs/default-session-keeps-32-slots.md) to an idle shard.
But a held call also waits for a busy log thread, and slots that follow that wait let [one client starve the others](bugs/one-batch-client-starves-the-shard.md).

| Option | Result |
|---|---|
| The client subtracts the whole hold from its round trip | A session that saturates the log thread went to 1,024 slots. |
| The client subtracts the lowest recent hold | Not built. A standing queue becomes the minimum, and a disk's jitter exceeds the 200 us below which slots grow. |
| The primary reports held calls as deferred sooner | Not built. A deferred call costs both sides several times as much. |
| **The primary states which part of the hold is no queue** | Chosen. |

The log thread already publishes its backlog: the time that it needs for all unapplied calls, including those that only await their commit. That over the hold is its utilization. Up to a half the whole hold counts as commit time, and at 1 none.

The ack has no spare flag, and a new frame would need negotiation. Released clients take the last HOLD of a datagram, so the commit time travels in a HOLD before it, which costs 4 B per ack. A released server sends one HOLD, and gets the earlier behaviour.

**Result.** With commits of 3 ms, one session succeeds with all of 20,000 calls/s instead of 9,200, on real processes and in virtual time.

**Cost.** The backlog is read after a batch has been applied, so it omits that batch. A session that saturates the log thread therefore queues more than the intended 400 us there. In virtual time, at twice the capacity:

| Time per command | 5 us | 20 us | 50 us | 100 us | 150 us |
|---|---|---|---|---|---|
| Calls in flight | 128 to 256 | 100 | 32 to 52 | 32 | 32 to 35 |
| The queue, in ms | 0.6 to 1.3 | 2 | 1.6 to 2.6 | 3.2 | 4.8 to 5.3 |

Goodput was within 3% of the capacity in each. Calls that are held for over 5 ms still become deferred, and add a slot whatever they wait for.

**Tests.** `CommitSlotsTest`.
