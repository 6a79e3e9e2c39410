# The commands of `submit_command` wait in memory without a limit (open)

**Found by** a model, from reading the code. In simulation, 29 MiB of inputs waited on a primary whose `max_server_memory_bytes` was 4 MiB.

**Cause.** `CommandPipeline::submit_records` appends each command to a queue that no limit counts. Only the commands that enter the log [have a window](submit-burst-starves-clients.md).

**No fix was tried yet.** Refusing commands at a limit would fail programs whose large bursts succeed today.

**Test.** `KnownIssueBusyLogThreadTest.SubmittedCommandsStayWithinTheMemoryLimit`, an expected failure.
