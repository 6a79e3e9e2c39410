# A forked child aborted or hung in `exit`

**Found by** a model tester.

**Symptom.** The parent had once destroyed a `Client` in that client's callback. A later child that used its own `Client` aborted in
`exit`, or never left it.

**Cause.** A thread that destroys its own owner is joined at exit. The child inherited that handle, and glibc gave the same one to the
child's first thread.

**Fix.** The record of that thread has a `ForkDetector`, and a child never joins an inherited one. An atomic pointer replaces its mutex,
which another thread could hold during `fork`.

**Cost.** None.

**Test.** `ExitTest.ForkedChildDoesNotJoinTheOrphanedThreadOfItsParent`.
