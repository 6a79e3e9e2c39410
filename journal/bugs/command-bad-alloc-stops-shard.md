# A command that no replica can allocate stops the shard (open)

**Found by** a model, while it fixed [the same for queries](query-bad-alloc-stops-shard.md).

**Symptom.** If `apply_command` throws `std::bad_alloc` on every replica, such as for a vector sized by the request, each stops when it applies the command, and
again at a replay.

**Cause.** The exception does not say whether the request was impossible or this machine was short of memory. As a result it would let replicas diverge.

**Tried.** The allocation that the library controls is fixed: `allocate_result` throws an ordinary error from 1 GiB on. For the application's own, one design
was considered and not built: replicas pause, and agree on an abort if all have failed at that command. When memory is really exhausted, they may have failed at
different allocations, with different partial changes, so that would trade an outage for wrong answers.

**The same cause.** Every replica runs every command, so one that hangs or crashes stops all three too. A session also repeats a query that has crashed its primary,
because it cannot tell that from any other crash. [A hung query](slow-query-stops-every-primary.md) is not repeated.

**Tests.** `ACommandThatNoReplicaCanAllocateStopsAtMostOne` is the expected failure.
