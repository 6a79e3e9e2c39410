# Calls to a dead server got a light session to a healthy one refused

**Found by** a model tester, as a regression of [the limit on stalled queues](backlog-expires-early.md).

**Symptom.** Beside 15,000 calls/s to a dead server with callbacks of 50 us, about 150 of 960 calls to a healthy server got `queue_full`.
That session never queued more than 32 calls.

**Cause.** `ExpiryLimiter` has one budget per endpoint, and the dead server used it up. Any queue that stood for a tenth of its timeout was then refused.

**Fix.** A server that answers is exempt while its own backlog is within an equal share of the 2,048 calls that are exempt on an endpoint. A budget per session was
rejected: 400 dead servers would each get the whole thread.

**Failed attempts.** The first fix exempted every queue below the mean length. Another model tester broke it both ways. With 1,000 dead sessions the mean was
below the healthy queue. Beside one long queue, all others were exempt, and finished 2.7 s late instead of 0.13 s. The second gave each answering server
all 2,048 calls; with 64 slow servers, a third tester saw the same lateness. The third shared them among all servers with queued calls; beside 400 dead ones, a fourth tester saw 13% of
the healthy calls refused. Silent servers now take no share.

**Cost.** A count of the answering servers that have queued calls. If hundreds have, the share of a healthy one is a few calls.

**Tests.** `BacklogSessionCountTest.ExcessRateToADeadServerRefusesNoCallToAHealthyOne`, `BacklogExpiryTest.ExcessRateToManyDeadServersRefusesNoCallToAHealthyOne`, `ExcessRateIsRefusedBesideALongerQueue` and `ExcessRateToManyAnsweringServersIsRefused`.
`ExcessRateOverManySessionsIsRefused` checks the bound, and passed before the fix too.
