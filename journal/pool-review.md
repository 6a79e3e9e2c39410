# Review of the thread pool, routing and streams

This review is model-labelled. The model had written none of the code. It read the pool, the streams, the retrying session, the
parallel connections, the default slots and the typed coroutines, and tried them through the public API.

## Defects

Each has a test that failed first, except the last two, which were found by reading.

| Defect | Cause | Fix |
|---|---|---|
| A typed coroutine read another call's request, and answered `ok`. | It decoded before the call was deferred, so a codec's views pointed into the receive buffer. | Only codecs with `kCopiesInput` decode first. |
| A callback that hung stranded four sockets, with no log, metric or failed ping. | A thread that a response had woken counted as waiting until it looked at its sockets, which follows the callbacks. Busy polling and the simulator hid this. | A poll ends the wait first. |
| `Server::drain` ignored its timeout behind a stuck thread, and drained no later thread. The connection dump timed out. | Both waited for each thread. | Any thread starts the drain of all sockets. The dump skips stuck threads. |
| Answers of the last callbacks were lost at `stop`. | "The last thread finds no socket held" assumed that one thread is last. | The final flushes take a mutex. |
| With a server limit of 256 credits, large messages sent one fragment per round trip. | A default session reserved credits for 1,024 slots. | Slots for deferred calls use only the credits beyond 1,024. |
| A stream that was registered per thread would break at the first steal. | Each thread had its own table of streams. | It throws. |
| A thread kept 68 MiB after bursts on its four sockets. | Each socket had a block cache of 16 MiB. | They divide it. |
| The postponed batches and the expired transfers had a whole limit per socket. | The same. | The same. |
| A thread could sleep for 50 ms without one of its sockets. | A failed `try_acquire` held the socket briefly, and woke nobody. | It wakes them. |

The substitute and the periodic wake-up had no test. Each now has one, which fails when the mechanism is removed.

## The simulator's checker

- A stall of one thread excused late completions on all threads of its machine. It is per thread now.
- `handler_aborted` was accepted after any end of a multi-threaded process. Only an exit explains it.
- The check of `max_deferred_calls` still allows one further call per method on a multi-threaded server, because its gauges lag by a poll.
- Of 70,000 new seeds, two failed. In 39894, a delayed datagram started a deferred handler during the liveness check, which now waits
  for it. In 56655, a call with a timeout of zero completed five polls late. More than four connections were due in each of them,
  for which the guarantees allow 1 ms. The checker cannot see that, and stays as it is.
- The history checks of routing (3,000 new seeds, 113,000 redirects) and of streams (101 new seeds, 10,900 resumed streams) overlap
  crashes, pauses, partitions and loss, and passed. The streams' check lacked `set_addresses`; with it, 183 further seeds passed.

## A sharded service from the docs

Two shards, each a primary with two threads that streams to a standby, served 10,000 calls/s at 1% loss on a loaded machine. The program
needed no correction, with GCC or with Clang and ThreadSanitizer. No call ran twice, and every outcome matched the standby's log.
These are single runs:

| Event | First success of a later call | Unknown outcomes |
|---|---|---|
| The primary stops, and `set_addresses` follows | 2 ms | 4 |
| The primary redirects | 1.5 ms | 1 |
| The primary stops, and the standby is the second address | 355 ms | 2 |
| A handler hangs and holds the client's socket | 348 ms | 3 |

The runbook found slow inline handlers, slow workers and loss. For callbacks that block a `Client`, only the phase `queue` rose, which
it blamed on a silent server. It has that case now.

## Left as it is

- A full inbox drops forwarded datagrams without a counter.
- The kernel's socket buffers are per socket, so their upper bound is four times that of a fixed thread.
- A thread's outgoing calls have a block cache of their own, beside that of its sockets.
- The idle check of streams runs on thread 0, so it pauses while that thread is stuck.
