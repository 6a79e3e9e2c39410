# `try_write` crashed during the destruction of its `Client`

**Found by** a model tester (`stream-write-during-client-destruction-crashes`).

**Symptom.** SIGSEGV in a writer whose session had a full queue, while another thread was in `~Client`.

**Cause.** The destructor first stopped accepting tasks, and closed the ring only later. A stream that cannot post a task sends on the caller's thread, and expects `closed`. It got `queue_full`, whose
handling needs an endpoint.

**Fix.** A client thread publishes that it is closed before it refuses any task, and each submission tests that first, also on the thread itself.

**Cost.** One load of a rarely written flag per call.

**Test.** `ClientDestructionTest.FullQueueRefusesCallsAndMessagesAsClosed`.
