# Stored responses block a former primary's log

**Found by** a model tester, on real processes at 029906aa, in four runs with a `max_server_memory_bytes` of 3 to 12 MB. Nothing was lost.
Another model tester's script `stored-responses-block-backup-by-default` showed it with the default limit: eight clients crashed with eight queries of 15 MiB each, and the shard stayed degraded for up to 64 s.

**Cause.** A primary keeps its large responses until their clients pull them, or their calls or connections expire. Entries of over 128 KiB and snapshot chunks are transfers to the main port, and counted against the
same limit. They could use its last sixteenth, which clients' calls leave free. But that is less than one message with a small limit, and responses of an undeclared size can exceed the limit. So no limit prevented the bug.

| Option | Verdict |
|---|---|
| Admit control methods without any limit | The caller is authorized only after its request has arrived, so any client could exhaust the memory. |
| Send large messages to the log port, which has its own limit | The fallback to the main port keeps the bug, and the log thread would receive every chunk. |
| Repeat a refused transfer as fragments | A new message format, and a limit in bytes for the assembler. |
| **Count the large requests of control methods separately** | Chosen. They are admitted up to twice `max_message_bytes`, or that sixteenth if it is more, whatever the other calls hold. |

**Cost.** A replica whose memory is full can exceed its limit by that amount, by default 32 MiB. A client that sends incomplete requests to a control method can still take it, as it could take the last sixteenth.

**Tests.** `StoredResponseTest`.
