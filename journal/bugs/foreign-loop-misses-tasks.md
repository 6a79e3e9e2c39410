# A foreign event loop missed tasks and cancellations

**Found by** a model tester. The release has it too.

**Symptom.** A loop read the deadline after each poll and each submission, as the guide says. A task of 10 ms had not run after 3 s, and `cancel` took 286 ms.

**Cause.** Other operations outside a poll change the deadline too, and none of them made the descriptor readable.

**Fix.** They do if the deadline is now earlier than the one that the loop last read: tasks, timers, continuations, `cancel`, `close`, `notify_on_capacity`, `send_withheld_responses`, `set_credentials` and `start_drain`. A corrected guide alone would
have left existing programs broken. The bare socket of `get_socket_descriptor` cannot be made readable, and its comment now says so.

**Failed attempt.** Without that comparison, another model tester's idle loop that calls `send_withheld_responses` after each poll used a whole core.

**Cost.** One `eventfd` write and one poll per wait with such an operation, only after `get_file_descriptor`.

**Tests.** `EventLoopTest.WorkThatIsAddedOutsideAPollMakesDescriptorReadable` and `OperationWithoutEarlierWorkLeavesDescriptorUnreadable`.
