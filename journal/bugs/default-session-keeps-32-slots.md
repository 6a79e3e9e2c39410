# A default session kept 32 calls in flight to a shard with slow commits

**Found by** a model tester, with the script `default-session-keeps-32-slots`.

**Symptom.** Commits take 3 ms, as between zones, and one sharded session is offered 20,000 commands/s. About 9,000 succeed, and the rest fail as `server_overloaded` although the shard is idle.
Sixteen sessions carry the same load without a failure. The limit is 32 calls per commit time.

**Cause, from reading the code and from those rates.** A session adds slots for deferred calls, and while its round trips show no queue. The primary reports a call as deferred only after holding it for 5 ms or
more, and `adapt_extra_slots` takes the commit time for a queue.

**Fix.** The primary states the part of a hold that is commit time, and the session does not count that as a queue. See [slots follow the commit time](../commit-slots.md).

**Test.** `CommitSlotsTest.DefaultSessionAddsSlotsForCommitsOf3Milliseconds`.
