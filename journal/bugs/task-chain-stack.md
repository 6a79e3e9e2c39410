# A chain of tasks overflowed the stack

Found by a model tester.

**Symptom.** Each of 300,000 tasks awaited a call and then the next task. All calls succeeded, and the client ended with SIGSEGV.

**Cause.** A finished task resumed its awaiter from its final suspension, so each completion ran inside the previous one.

**Fix.** `resume_continuation` in `task.h` is a trampoline: a task that it has resumed hands its own continuation back to it.
Symmetric transfer would need tail calls, which GCC does not emit without optimization or with sanitizers. Destroying a chain that is
still suspended remains recursive, as for any chain of owners.

**Cost.** One function call and a thread-local access for each task that completes after a suspension.

**Test.** `TaskTest.ChainOfCompletionsDoesNotGrowTheStack`.
