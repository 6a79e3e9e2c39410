# Many waiters for queue space collapsed a client

**Found by** a model tester, in two ways.

| Load | Before | After |
|---|---|---|
| A burst of 500,000 calls, each of which waits for `notify_on_capacity` after a refusal, as the guide says. The release fails too | 13.9 s, 62% failed | 1.3 s, none failed |
| 300,000 calls to a healthy server beside 100,000 idle sessions that were refused for a dead one; a regression of [another fix](many-refused-sessions-stall-client.md) | 4% succeeded | all succeeded |

**Cause.** After any call had left a queue, the next poll checked and moved every waiter.

**Fix.** A poll checks the oldest waiters until 128 have no room, and then continues a pass over the others until 128 more have none. Polls follow at once until that pass is complete.
A list per session, which could stop at its first waiter without room, was rejected: a large request would then hold back small ones, and many sessions need the pass anyway.

**Cost.** An allocation per waiter. Behind n waiters without room, one with room is notified up to n/128 polls later.

**Tests.** `CapacityWaitersTest` counts the checks. It tests the new class, so only the scripts were seen to fail without the fix.
