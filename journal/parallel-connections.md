# One client on several server threads

## Problem

A connection runs on one server thread at a time, so one `Client` got 50,000 calls/s from handlers of 20 us, however many threads
the server had. The roofline is that rate times the threads.

## Options

| Option | Verdict |
|---|---|
| Always one connection per server thread | 600 clients would cause twelve times the exchanges, which are most of a server's cost |
| Spread sessions, not calls | One busy session would gain nothing. Slots and credits were already counted per session over retiring connections, so calls can be spread |
| The client grows when its packets are always in the server | Under overload that holds for every client, and all would multiply their connections at the worst time |
| The server flags every connection of a busy socket | Its light neighbors would open connections too |
| The server flags the one connection that takes two thirds of a thread (chosen) | At most one per socket can, so one leaky bucket per socket finds it. It costs a clock reading per batch on a multi-threaded server |
| Shrink when the flag has been absent for a second | A steady load of 1.4 threads would return to one connection, and queue, once per second. The client shrinks by its packets' time in the server instead |
| A source port per connection, against GRO merging them | Not needed: the server forwards a misrouted datagram to its socket |

The first version also spread 4 MB responses over two or three connections, which gave 546 instead of 616 calls/s with one thread.
Only an ack with small answers counts now.

A greedy client now reaches every thread, as that many greedy processes would.

## Result

`crpc-bench-closed-loop --handler-us 20`, thousand calls/s, median (worst) of three runs of 0.3 s on a busy machine:

| Outstanding calls | 1 thread | 4 threads | 8 threads |
|---|---|---|---|
| 32 | 38.6 (32.3) | 111 (57) | |
| 512 with 32 slots | | 173 (171) | |
| 512 with 1,024 slots | 45.3 (43.8) | 192 (188) | 375 (321) |
| 512 in 16 sessions | | 191 (187) | |

A later series alternated with f66760e, with default slots and four threads: 150 (140) against 40.8 (40.0) with 32 calls, and 172 (171)
against 41.2 (40.2) with 512. That is 3.5 and 4.0 times the rate of one thread.

Handlers without work never set the flag, because the client's thread saturates first.
