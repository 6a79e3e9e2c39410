# A balanced session refused every call while its fast server was idle

**Found by** a model tester (`balanced-session-waits-for-slowest-queue`).

**Symptom.** After a burst had filled the queues of a fast and a slow server, a `Client` refused each call as `queue_full` until the slow queue shrank.

**Cause.** The session's capacity was that of the member that got the latest call. A `Client` forwards no call to a full session, so if that member was the slow one, the choice never changed.

**Fix.** The capacity is that of the member that a new call would get.

**A second cause.** On a loaded host, one of 6,000 later calls still timed out in the slow server's queue. A simulated pause of 30 ms of the fast server has that effect: it ranks as silent, and a queued call moved
only to a better rank. A call that waits for a slot now also moves to a healthy server with a free one.

**Cost.** A check of capacity compares up to eight members. Calls that find a slot make no such check.

**Tests.** `BalancingTest.CapacityReturnsWhileTheLatestServerStaysFull` and `BalancingTest.QueuedCallLeavesASlowServerWhenAnotherResumes`.
