# The commands of `submit_command` wait in memory without a limit

**Found by** a model, from reading the code. In simulation, 29 MiB of inputs waited on a primary whose `max_server_memory_bytes` was 4 MiB.

**Cause.** `CommandPipeline::submit_records` appended each command to a queue that no limit counted. Only the commands that enter the log [had a window](submit-burst-starves-clients.md).

**Fix.** `submit_command` counts the input of each unfinished command, plus 512 B, and refuses a command as `server_overloaded` if the sum would exceed `max_server_memory_bytes`. The sum is separate from the server's own, so that a burst
makes the shard refuse no client. The refusal runs on the log thread like every result: on the calling thread, a callback that submits again would recurse.

**Cost.** A burst of over a million small commands, or 512 MiB, now fails in part with the default limit.

**Test.** `BusyLogThreadTest.SubmittedCommandsStayWithinTheMemoryLimit`.
