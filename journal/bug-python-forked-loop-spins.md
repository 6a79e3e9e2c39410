# Python: an inherited event loop used a whole core in the child

**Found by** a model tester. The release has the same code.

**Symptom.** A task awaited a call at `fork`, and the parent then waited for the child. The idle child used 1.99 s of CPU in 2 s.

**Cause.** Both processes share the loop's epoll instance. The parent's result made the parent's eventfd readable, and the child may neither read nor unregister that.

**Fix.** After a fork the parent unregisters its eventfd until it next runs the loop. The child of the script now uses 0.00 s.

**Failed attempt.** The first fix also changed idle loops of other threads. Another model tester saw it raise when such a thread closed its loop meanwhile.

**Limit.** A parent that runs the loop again, and then leaves it with a call in progress, wakes the child in the same way, as does any of its other descriptors in that loop.
Only a new epoll instance in the child would end that, and asyncio has no public interface for it.

**Cost.** Two `epoll_ctl` calls per loop and fork.

**Tests.** `test_result_of_the_parent_does_not_wake_the_inherited_event_loop` and `test_fork_leaves_the_event_loop_of_another_thread_unchanged`.
