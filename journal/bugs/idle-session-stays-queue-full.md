# An idle session refused every call while a dead server had a backlog

**Found by** a model tester.

**Symptom.** Calls to a dead server held 3,641 of 4,096 queue entries. After one burst had overflowed the rest, a session to a healthy
server got `queue_full` for 30 of 30 single calls, with nothing queued or in flight. With default limits it took 40 dead servers.

**Cause.** After an overflow, the submitting threads refused the session's calls until an eighth of the limit was free. The backlog of
n dead servers leaves only 1/(8n + 1) of it.

**Fix.** The refusals also end once the session has no queued call and one call fits. A smaller threshold would not do, because the
other sessions can take the entries that this one frees.

**Cost.** Each poll checks the sessions that wait for room; normally there are none.

**Test.** `ClientOverloadTest.IdleSessionAcceptsCallsBesideTheBacklogOfASilentServer`.
