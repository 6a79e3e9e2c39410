# A client thread wrote to the descriptor of a destroyed completion queue

**Found by** a model tester (`completion-queue-write-after-destroy`).

**Symptom.** A C program polled a queue, took its last completion and destroyed it. About once per 1,000 queues, 8 bytes arrived in an unrelated file.

**Cause.** The client's thread published the completion, unlocked the mutex, and only then wrote to the eventfd.

**Fix.** It writes under the mutex, so no completion can be taken before the last access to its queue. Shared ownership would have cost two atomic operations per call.

**Cost.** A consumer that was idle may wait for the end of that one system call. Not measured.

**Also.** A forked child could take its parent's completions, read the shared eventfd, or wait for a mutex that no thread would release. An inherited queue is now empty, has no descriptor and
refuses submissions.

**Tests.** `CApiTest.CompletionIsNotTakenBeforeTheLastWriteToItsQueue` holds the thread inside the write with a full, blocking eventfd. `CApiTest.InheritedCompletionQueueIsEmptyAndTakesNoCall`.

A model tester showed the effect of `fork` with the script `inherited-completion-queue-stalls-parent`: the child took the wake-up of its parent. It passes with this fix.
