# Calls to a dead server got a light session to a healthy one refused

**Found by** a model tester, as a regression of [the limit on stalled queues](bug-backlog-expires-early.md).

**Symptom.** Beside 15,000 calls/s to a dead server with callbacks of 50 us, about 150 of 960 calls to a healthy server got `queue_full`.
That session never queued more than 32 calls.

**Cause.** `ExpiryLimiter` has one budget per endpoint, and the dead server used it up. Any queue that stood for a tenth of its timeout was then refused.

**Fix.** Only a session whose queue has at least the mean length of the non-empty queues is refused. The longest queue still cannot grow, so the
backlog stays bounded. A budget per session was rejected: 400 dead servers would each get the whole thread.

**Cost.** One counter, which changes when a queue becomes empty or non-empty.

**Tests.** `BacklogExpiryTest.ExcessRateToADeadServerRefusesNoCallOfAShortQueue`. `ExcessRateOverManySessionsIsRefused` checks the bound, and passed before the fix too.
