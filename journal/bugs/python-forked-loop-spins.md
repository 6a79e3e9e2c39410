# Python: an inherited event loop uses a whole core in the child

Now a limit that the manual states, with the test `test_documented_limit_result_of_the_parent_does_not_wake_an_inherited_loop`. The rest of this entry is from when it was open.

**Found by** a model tester. The release has the same code.

**Symptom.** A task awaited a call at `fork`, and the parent then waited for the child. The idle child used 1.99 s of CPU in 2 s.

**Cause.** Both processes share the loop's epoll instance. The parent's result made the parent's eventfd readable, and the child may neither read nor unregister that.
Any other readable descriptor of the parent's loop has the same effect. Only a new epoll instance in the child would end that, and asyncio has no public interface for it.

**Failed attempts.** After a fork the parent unregistered its eventfd until it next ran the loop, and the child used 0.00 s. Model testers then found three regressions:

- It raised when another thread closed its idle loop meanwhile. That was corrected.
- While each iteration of the loop forked, the eventfd was never polled: a call with a timeout of 100 ms returned after 5 s.
- A `KeyboardInterrupt` just after a fork lost the new registration, and the loop's calls hung, in 9 of 338 trials.

A hang in the parent is worse than a spin in the child, so the change was undone.

**Tests.** `test_known_issue_result_of_the_parent_does_not_wake_the_inherited_event_loop` is the expected failure.
`test_awaited_call_finishes_while_each_iteration_of_its_loop_forks` fails with the attempt.
