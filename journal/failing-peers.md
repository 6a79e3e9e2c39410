# One model of failing servers

**Problem.** Model testers found two stalls with default options. One stopped backend behind a gateway raised the p50 of the calls to the healthy one from
0.1 to 487 ms, because its calls waited for their deadlines in the 1,024 slots of the gateway's callers. And a failover at 200,000 calls/s took 1.5 s, because the calls on the dead
server held the slots that its successor needed.

## Slots on each server

A session counts its slots and credits for each server incarnation. The counters of the server that takes new calls stay in the session, and a handshake with another one
exchanges them, so a small call pays one comparison. A handshake now also starts without a free slot.

That deleted the three timers that ended a silent connection for its slots (1.5 s, 40 ms and 500 ms), and the tracking of waits for credits. Calls on a paused server now get
their responses after a failover, and heavy loss no longer ends calls as `session_reset`.

| Option | Why not |
|---|---|
| A whole session object for each server | Cancellation, queues and reference counts would each need a way back to the handle. Not built. |
| Stop counting the old server's calls | A session that returns to that server could exceed its slots there. Not built. |

**Cost.** Calls behind a blocked inline handler keep their slots until it returns, and can block their session. They used to end after 1.5 s.

## Down servers

A server is down once the connection for new calls has been silent for `failure_timeout`, and the route search has no answer either. Without the second condition, calls would fail
just before another address or source port answers. The state lasts only while a connection probes, so a client with one call a minute never acts on an old verdict.

- **Refusing inside `call` failed.** A loop that polls only while its call is open never polled again, and saw no return of the server for 20 s. In virtual time, a closed loop never ended.
  Such calls now complete after 1 ms.
- **A saturated server can count as down.** In a simulation of 1,080 closed-loop clients, a queue of 100 ms and 1% loss, calls were refused that used to wait: 10 to 22 of about 7,500 without `wait_for_ready`, on seeds 1 to 8. That was not traced.
- The backoff that follows a server's queueing delay is capped by `failure_timeout`, instead of 1 s.
- A handshake continues without calls for 1 s, also to a single address. Calls with short timeouts thus leave a dropped flow.

**After heavy loss,** 111 of 900 seeds of `TransfersBesideManySparseClientsRecoverAtOnce` failed at first. The loss looked like a queue in the server, so probes were 300 ms apart,
and the server was declared down on the evidence of a probe from before the loss ended.

| Change | Result |
|---|---|
| No backoff for that queue while the server is down | 4 of 215 fresh seeds fail |
| No such backoff beyond `failure_timeout` of silence | 3 of 200 fail, and `RetryStorm.EndsAfterPause` never recovers |
| **Chosen:** waiting calls cancel that backoff, and fail only after one more probe | 0 of 200 fail, and 7 of those 111 |

**Measured.** With a stopped backend at 20,000 calls/s, the healthy one's p50 is 0.08 ms and no call fails. A failover at 200,000 calls/s fails 0.26 to 0.30 s of the load, instead of 1.45 s.

`crpc-bench-api dead-backend --seconds 4` misses its target. From 300 ms after the stop, the healthy backend's p99 is 3.8 to 17.5 ms in three runs, against 0.3 ms before the stop in two of them, and 0 to 581 calls fail.
Without down servers it is 900 ms, and 132,000 fail. The probable cause is that detection takes somewhat over 300 ms, and a backlog then drains.

**A wrong guess.** All four known seeds of `NoTransferFailsShortlyAfterHeavyLoss` passed with slots on each server, which looked like a fix. Of 800 fresh seeds, 5 failed, as many as before.

## Size of the core

| | Lines | `Duration` constants | Uses of `is_silent()` |
|---|---|---|---|
| Before | 18,979 | 114 | 25 |
| `ClientConnection` split by job | 19,340 | 114 | |
| Slots on each server | 19,295 | 111 | |
| Down servers | 19,438 | 112 | 18 |

The core grew. Probes still have three backoffs: for loss, for the server's queue and for the number of silent servers. A connection still retires when its server answers route probes but not its packets,
because its calls would otherwise stay on a blocked thread. And hung handlers still end a connection for its slots after twice `give_up_timeout`.

## A hung thread blocks its sessions

The chaos scenario `hang` is not part of CI, and first ran after these changes. It failed on 6 of 6 seeds, against 1 of 6 at 5dc1139 in alternating runs on a loaded machine: some workload had
no success for 5 s. The failures were not traced. They match the deleted rule that ended a silent connection to free its slots, because slots are per server and a hung thread belongs to a server that is up.
The scenario is unchanged. Slots for each connection of a server would avoid this without ending calls, but would let a session exceed its credits; neither was tried then.

**Wrong: a connection that is replaced takes its slots with it.** The scenario then failed 2 of 6 seeds. But the calls of the old connection can still run, and in `hang-tasks` a server saw more
unanswered calls of a session than it has slots. That breaks the third promise, and was reverted.

**Chosen: the connection ends** after six times `failure_timeout`, if its successor has an ack and a session with queued calls has all of its slots there. Each probe timeout checks that, so it needs no timer of its own.
The scenario fails 1 of 6 seeds, as at 5dc1139. Most failures that were read had one cause: a workload with one call at a time waited for a transmitted call with a timeout of 10 s. Only ending every such
connection would avoid that, and would lose the responses of a thread that returns.

| Option | Why not |
|---|---|
| Slots for every connection | Parallel connections would multiply a session's bounds without any fault. |
| The server states that a socket is blocked | It would not cover a path that drops one connection's packets. Not built. |
| Replace every connection that is silent for `failure_timeout`, without asking the server | A pause of a server would cost a key exchange for each waiting client. Not built, so the client still counts three probes after an answer. |

**Hung handlers.** The client now ends only the hung call after `give_up_timeout`, and retires its connection. That deleted `SlotPreemption`, the second timeout and the hook in the submission path.
The detector for a call that is lost every time stays: without it, an undeliverable response would hold a slot for ever.

**Deleting that verdict was tried again.** Without `Liveness::detect_thread_failure`, four tests fail: a session whose slots
are all on a blocked thread makes no call until the handler returns or `give_up_timeout` has passed, instead of after 1.5 s.
Three of them are tests of version 0.1.0. It stays. Slots for each server do not help here, because that server is up.

## False verdicts

With 1,080 clients and a queue of 100 to 300 ms in the server, a client declared it down on 2 of 60 seeds. Traces of each
such client's datagrams showed three causes.

| Cause | Change |
|---|---|
| The route search starts after three lost probes. At a round trip of 100 ms, that was 6 ms before the verdict | The verdict waits until the search has lasted two probe timeouts |
| A handshake lost its first three HELLOs, and the fourth waited for longer than `failure_timeout` | Without an ICMP error, a handshake waits 96 ms longer |
| The server answered a query for its incarnation, which did not count as an answer. This showed on 1 of 250 seeds after the other two changes | It counts |

With all three, no client declared the server down on the seeds 7002 to 7401, of which the last 150 had not been run before.

**Cost.** A server that has never answered, and whose host sends no ICMP error, is down after about 370 ms instead of 290.
A queue of over `failure_timeout` still looks like a dead server.

## Idempotent calls

Only a first attempt without `record_timing` left a down server, because only such a call knew its retrying session.
Every attempt that can have a successor now names that session. The last one still waits, since its server may return.
