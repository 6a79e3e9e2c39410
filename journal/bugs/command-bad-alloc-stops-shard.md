# A command that no replica can allocate stops the shard (open)

**Found by** a model, while it fixed [the same for queries](query-bad-alloc-stops-shard.md).

**Symptom.** If `apply_command` throws `std::bad_alloc` on every replica, such as for a vector sized by the request, each stops when it applies the command, and
again at a replay.

**Cause.** The exception does not say whether the request was impossible or this machine was short of memory. As a result it would let replicas diverge.

**Tried.** The allocation that the library controls is fixed: `allocate_result` throws an ordinary error from 1 GiB on. For the application's own, one design
was considered and not built: replicas pause, and agree on an abort if all have failed at that command. When memory is really exhausted, they may have failed at
different allocations, with different partial changes, so that would trade an outage for wrong answers.

**Second attempt: the primary applies first.** Its messages stated its applied index instead of its commit index, so no backup ran a command before the primary had survived it. In the test, two replicas stopped instead of three, and the shard was down
all the same: the successor must commit the entry and apply it. That was not kept.

**Why the successor cannot skip it.** Take two histories in which an entry is on a majority, and the primary then falls silent. In one the command has crashed it. In the other it has applied the command, confirmed it and lost power, before its next message
to a backup. The backups have the same state in both. Skipping loses a confirmed update in the second, and applying stops a second replica in the first. So a primary must not confirm a command until a majority knows that it has survived it. Both ways to that change every call:

| Design | Cost |
|---|---|
| Commit, apply, replicate "applied", and then answer | A second round trip and a second sync per command. A takeover must also be able to drop committed entries, which old replicas cannot follow. |
| Apply, and then replicate | Every deposed primary has uncommitted changes in a state that has no undo, so it needs a whole snapshot. Queries must wait for the commit of what they have read. |

Neither was built. A primary that survives its `std::bad_alloc` could state the failure instead, but that covers no crash, and its statement can be lost.

**The same cause.** Every replica runs every command, so one that hangs or crashes stops all three too. A session also repeats a query that has crashed its primary,
because it cannot tell that from any other crash. [A hung query](slow-query-stops-every-primary.md) is not repeated.

**Tests.** `ACommandThatNoReplicaCanAllocateStopsAtMostOne` is the expected failure.
