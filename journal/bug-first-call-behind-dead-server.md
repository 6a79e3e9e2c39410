# A dead server's backlog refused the first call of another session

**Found by** a model tester.

**Symptom.** A `Client` had sessions to a backup and to a healthy server. The backup died before the other session's first call, and 400 of 400 calls of that session
then failed with `queue_full`.

**Cause.** A server [leaves a part of the queue free](bug-dead-server-fills-queue.md) only if the endpoint has several. The endpoint of a `Client` learned of a session
only with its first call.

**Fix.** `Client::open_session` tells a thread when it gets a second server.

**Still open.** A session that is opened after the only server has filled the queue finds no room, until a queued call ends. Always leaving the ninth free fixed that, but
refused calls of programs with one server whose limit equals their backlog, so it was dropped. Evicting the newest calls was not built: a session can be opened in a callback,
which must not invalidate other calls.

**Cost.** One posted task per new server.

**Tests.** `ClientTest.DeadServerLeavesRoomForTheFirstCallOfAnotherSession`, and the expected failure `SessionOpenedBehindAFullQueueIsServed`.
