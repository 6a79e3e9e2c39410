# Stored responses block a former primary's log (open)

**Found by** a model tester, on real processes at 029906aa, in four runs with a `max_server_memory_bytes` of 3 to 12 MB. Nothing was lost.
Another model tester's script `stored-responses-block-backup-by-default` showed it with the default limit: eight clients crashed with eight queries of 15 MiB each, and the shard stayed degraded for up to 64 s.

**Cause.** A primary keeps its large responses until their clients pull them, or their calls or connections expire. Entries of over 128 KiB and snapshot chunks are transfers to the main port, and count against the
same limit. They may use its last sixteenth, which clients' calls leave free. That is 32 MiB by default, but less than one message with a small limit. Responses of an undeclared size can also exceed the limit,
and a replicated method cannot declare one. So no limit prevents the bug.

**Options, none tried.**

| Option | Problem |
|---|---|
| Admit control methods beyond the limit | The caller is authorized only after its request has arrived, so any client could exceed the limit. |
| Send large messages to the log port, which has its own limit | The fallback to the main port keeps the bug, and the log thread would receive every chunk. |
| Repeat a refused transfer as fragments | The most promising. The assembler needs a limit in bytes, and the snapshot lane needs more slots. |

**Test.** `KnownIssueReplicaMemoryTest.ResponsesOfAFormerPrimaryDoNotBlockItsLog`, an expected failure.
