# Python: an inherited event loop uses a whole core in the child

**Found by** a model tester.

**Symptom.** A task awaited a call at `fork`, and the parent then waited for the child. The idle child used 1.99 s of CPU in 2 s.

**Cause.** Both processes share the loop's epoll instance. The parent's result made the parent's eventfd readable, and the child may neither read nor unregister that.
Any other readable descriptor of the parent's loop has the same effect. Only a new epoll instance in the child would end that, and asyncio has no public interface for it.

**Failed attempts.** After a fork the parent unregistered its eventfd until it next ran the loop, and the child used 0.00 s. Model testers then found three regressions:

- It raised when another thread closed its idle loop meanwhile. That was corrected.
- While each iteration of the loop forked, the eventfd was never polled: a call with a timeout of 100 ms returned after 5 s.
- A `KeyboardInterrupt` just after a fork lost the new registration, and the loop's calls hung, in 9 of 338 trials.

A hang in the parent is worse than a spin in the child, so the change was undone.

**Fix.** The parent does nothing. After `fork`, the child gives each loop that has awaited a call a new epoll instance with the same descriptor number and registrations, and removes the
parent's eventfd from it. That reads the private attribute `_selector` of asyncio's loops; a loop without it is left as it is. It costs the child one `epoll_ctl` for each registered descriptor.
The application's own descriptors stay shared, and still wake both processes.

**Tests.** `test_result_of_the_parent_does_not_wake_an_inherited_loop`, which was an expected failure.
`test_awaited_call_finishes_while_each_iteration_of_its_loop_forks` fails with the undone attempt.
