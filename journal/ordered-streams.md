# Ordered streams

Pipelined calls overtake each other: after a loss, and because a connection sends short transfers first. So every replicating service
wrote its own reorder window, and had to work out what a timeout in the middle of the pipeline means. The layer had to stay outside
the core, cost other calls nothing, and work when the calls of a stream arrive on several threads.

The designs below were compared by reasoning unless they have figures. Only the chosen one was built.

## What the server does with an early message

| Option | Verdict |
|---|---|
| Defer its call until its turn | Gives each message an ordinary `ServerCall`. But the held calls own slots and server memory that the missing call, or its retry, may need, so a stream can deadlock until a deadline. Each held call also needs a timer, and delays a drain. |
| Buffer it, answer every call at once | No call carries the confirmation of a slow handler, so the writer has to poll. |
| Buffer it and answer at once, but hold a call that has no gap before it | Chosen. A held call waits only for the handler. The call that fills a gap confirms the messages behind it. It works with one slot. |

## The timeout

The first design gave each call a deadline. Sixteen batches of 500 messages and a handler with an `fsync` of 1 ms need 8 s, so a
healthy stream would have broken where it should apply backpressure. The calls now have no deadline. A watchdog breaks the stream when
the confirmed position stands still, and its probes both fetch that position and keep an idle stream alive.

On a failure the writer does not cancel its other calls. During a drain they still complete, and cancelling would make them unknown.

## Resuming

Knowing the unknown range is not enough. If the writer asks for the replica's length and continues there, a delayed call of the old
stream can still append. So opening is a call of its own: it ends the earlier stream of that name, and only then lets the application
choose the start position. It also makes "not found" definite, so a restart or a failover breaks the stream in one round trip. Treating
message 0 as the opening would have saved that round trip, but a server could not tell an early message from one for a lost stream.

## Speed

`bench/run stream`, one core at each end, on a busy machine whose rates drift by 30%; compare within a row.

| Change | Effect |
|---|---|
| The header in metadata instead of in the request | Avoids a copy of each large message; not measured alone. |
| Small messages share a call | 64 B: 17.5M messages/s, against 2.5M calls/s with the default 32 slots and 14.5M with 1,024 calls outstanding. |
| The receiver yields to its event loop after 100 us, instead of after each buffered call | Yielding each time applied one call per poll while a poll received more, so a backlog persisted after each loss. Without the yield, seven alternating runs at 1% loss gave 28.1k instead of 23.9k messages/s of 64 KB, and 1.27M instead of 1.07M of 1 KB. With the time slice, 64 KB went from 0.80 to 0.95 of unordered calls. |

Messages of 4 MB reached 0.96 of the better unordered depth, with and without 1% loss; two earlier sets gave 0.91 to 0.98.
A later set of three 10 s runs missed the target of 0.9 without loss, at 0.80, and gave 1.02 with it. Three runs cannot resolve 10% on
this machine: 25 alternating pairs of 1.5 s against seven outstanding calls had ratios from 0.57 to 1.30. Their median was 0.98 with and
without loss, and the ratios of their sums 0.98 and 0.96.

## Checks

The history check passed 2,100 seeds besides its default ones, 1,200 of them with redirects. It found one bug: a stopped server kept the streams of a worker-pool method,
because the pool keeps its handlers until it is destroyed. The idle timer now owns that duty. Of 15 seeded bugs, 11 failed a test at
first. The other four (two leaks of the reorder budget, the yield and the identity check) now have tests.

## Why the ledger does not use a stream

It would replace no code there. The primary replicates versioned account states, which commute, so its commits need no order, and
a stream would make every reply wait behind each lost datagram. The snapshot is pulled with one call at a time. The background chunks are
load without content: a stream would replace one counter there, add a reopening loop and a second receiver, and fail against older
servers. The payments example has a log, and uses one.
