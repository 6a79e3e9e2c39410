# Large completion records made a shard refuse every command

**Found by** a model tester, with the script `exited-old-clients-block-all-commands`. It was a regression of [the hard limit of records](large-command-results-stop-all-replicas.md).

**Symptom.** 40 clients of version 0.2.0 each finished one command of 7 MB and exited. The shard then refused every command for over 5 minutes. The same happened when a shard with such records was upgraded, and when clients crashed.

**Cause.** The 64 MiB above the shared 192 MiB were meant for small commands, but took the first command of any connection, whatever its size. A CLOSE of version 0.2.0 has no final flag, and the primary dropped its acknowledgement. Entry version 2
also started on top of the unbounded records of version 1.

**Fix.**

- Above 192 MiB, a command's own input counts against its connection's 64 KiB.
- A result's size is unknown before the command runs. So a method that returns over 64 KiB while the records exceed 224 MiB is rejected until they fall below that. A snapshot of version 2 lists these methods.
- The primary logs the last acknowledgement of a connection that ends without the final flag, once the records have reached 16 MiB.
- A shard starts entry version 2 only while its records have at most 192 MiB.

**Cost.** Three comparisons per run. Above 192 MiB, a command of over 64 KiB is refused even on a connection without records. Small commands of the same method as the large results are [still refused](large-results-refuse-small-commands.md).

**Tests.** `LargeCommandsOfManyConnectionsLeaveRoomForSmallOnes`, `LargeResultsOfManyConnectionsLeaveRoomForOtherMethodsAlsoAfterASnapshot`, `SmallCommandsOfManyConnectionsStopAtTheLimit`, `TheEntryVersionRisesOnlyWhileTheReserveIsFree` and
`HeldCall.CloseAcknowledgesOnlyTheCallsWhoseResponsesHaveArrived`.
