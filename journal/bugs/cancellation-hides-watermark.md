# A cancellation in a callback left answers on the server

**Found by** the simulator, with seed 403516036 at 329a8e98: "server_memory_bytes of m2 stays at 427".

**Cause.** A client tells the server its watermark within 250 ms after a reply has advanced it. The last answers came in a datagram without an RTT sample, so the client
had not yet settled that reply when a callback cancelled a call. The cancellation advanced the watermark, the settlement saw no change, and no PING followed. The server kept
the answers until the next call or the connection's expiry. No call was affected.

**Fix.** The settlement compares with the watermark from before the reply's first frame.

**Test.** `CancellationInACallbackLeavesNoAnswerUnreleased` replays the seed.

## Two false alarms in the same runs

Seed 403528337 reported a call as `unavailable` without a silence. The client had given its connection up, and its new HELLOs were unanswered. The fault injector then replayed the old
connection's answers, which the client could no longer read, and the checker took them for the end of the silence. It now ignores answers on a connection that was silent for
`give_up_timeout` when the client opened the next.

Seed 405113845 had a call refused as `server_draining` after the last fault. The checker ended the drained process, and made its final calls in the same instant, while that process's refusals
were still on the link. It now waits for the link's latency first.
