# A dead server's backlog refused the first call of another session

**Found by** a model tester.

**Symptom.** A `Client` had sessions to a backup and to a healthy server. The backup died before the other session's first call, and 400 of 400 calls of that session
then failed with `queue_full`.

**Cause.** A server [leaves a part of the queue free](dead-server-fills-queue.md) only if the endpoint has several. The endpoint of a `Client` learned of a session
only with its first call.

**Fix.** `Client::open_session` tells a thread when it gets a second server.

**Second fix.** A session that was opened after the only server had filled the queue found no room, until a queued call ended. Now the first call or capacity waiter of another
server that finds no room reduces the first server to its eight ninths. The calls with the latest deadlines fail as `queue_full` and `not_executed`. They leave the queue at once,
so the limit holds, and their callbacks run in the next poll, so this is safe inside a callback.

**Failed attempt.** Always leaving the ninth free refused calls of programs with one server whose limit equals their backlog.

**Cost.** One posted task per new server. Up to a ninth of a full queue fails after it was accepted, once.

**Tests.** `ClientTest.DeadServerLeavesRoomForTheFirstCallOfAnotherSession`, `QueueShareTest.SessionOpenedBehindAFullQueueIsServed`, `SessionOpenedInAFailureCallbackGetsQueueBytes`
and `BacklogOfTheFirstServerStaysUntilAnotherNeedsItsSpace`. The simulator's `limit` check required that a call to a full queue leave its length unchanged. It now also accepts
a shorter queue that is within both limits.
