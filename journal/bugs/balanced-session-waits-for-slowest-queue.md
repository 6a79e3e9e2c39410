# A balanced session refused every call while its fast server was idle

**Found by** a model tester (`balanced-session-waits-for-slowest-queue`).

**Symptom.** After a burst had filled the queues of a fast and a slow server, a `Client` refused each call as `queue_full` until the slow queue shrank.

**Cause.** The session's capacity was that of the member that got the latest call. A `Client` forwards no call to a full session, so if that member was the slow one, the choice never changed.

**Fix.** The capacity is that of the member that a new call would get.

**Cost.** A check of capacity compares up to eight members. Calls that find a slot make no such check.

**Test.** `BalancingTest.CapacityReturnsWhileTheLatestServerStaysFull`.
