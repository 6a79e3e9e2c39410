# Slow readers throttled a transfer on another link

**Found by** a model tester, with real processes. Beside 100 or 200 clients that pulled over a link of 250 Mbit/s, a client on an idle link of 1 Gbit/s sometimes got 1 MB/s instead of 120.

The server-wide mean rate was the suspect, but correcting that alone changed nothing: a trace of a starved client showed a bulk interval of 65 ms.

**First cause.** The interval grows while transfers queue and use over a tenth of the server's thread. The slow clients sent one datagram per batch, which costs that much, at 0.3 MB/s each.
The longest interval still allows 1 MB/s, so it grew to its maximum without slowing them, and throttled only the healthy client.

**Fix.** The work of a flow that states a rate below 1 MB/s does not count toward that tenth. On a machine with a load average of about 40 on 32 cores, 3 of 90 healthy clients
got under 20 MB/s, against 45 of 90 before. One run of 5dc1139 had none of 30, and earlier ones 16 of 90.

| Virtual time: cost of a batch | 20 us | 25 us | 30 us | 35 us |
|---|---|---|---|---|
| Responses of 1 MiB in 0.5 s, before | 6 | 1 | 0 | 0 |
| After | 33 | 40 | 20 | 4 |

**Second cause.** Two of ten seeds still had 7 and 9 responses at 25 us. The queue target is a flow's share of the server's total rate, about 100 bytes, which 11 us of delay exceed at 10 MB/s.
A transfer now counts its queue as short while the delay is below 40% of what flows at the mean rate would cause. All ten seeds then have 34 to 42.
`crpc-simulate-control` on seeds 660001 to 660020 meets the targets of 260 of 280 scenarios, and 259 without this. The worst `coexistence` goodput fell from 45 to 22%, and one incast failed 0.2% of its calls.

With both fixes, none of 90 healthy clients got under 20 MB/s with real processes.

**Cost, open.** `HandlerOverload.LongResponsesKeepTheGoodput` has two stable states. It misses its limit on 21 of 40 seeds with the first fix, and on 13 without. Before the change of
probes and refusals for short timeouts it missed on 2 of 30, and with the server's own [estimate](../response-size.md) on none of 20. The cause was not traced; `KnownIssue.LongResponsesKeepTheGoodputWithEverySeed` shows it.

**Limit.** Flows of just over 1 MB/s that take a tenth of the thread still bring a faster one down to their rate.

**Test.** `SlowReaders.DoNotThrottleATransferOnAnotherLink`.

## They also got that client refused

**Found by** a model tester, with the script `slow-readers-starve-client`. Now and then a healthy client finished one call, and then only got `server_overloaded`. It showed in 2 of 5 runs, both on a loaded host.
With 300 slow clients instead of 200, it showed for 8 of 12 healthy clients, and the server's statistics gave the cause: its memory was full.

**Causes.**

1. Slow readers keep all of `max_server_memory_bytes`, and take back each part that one of them frees. The share per client does not help, because each holds one response.
2. One refusal for memory, one timeout or one cancellation made a connection count as late. Its calls were then compared with the whole server's backlog, which was behind another link, and seconds long.
   Each refused call renewed that limit, for up to 64 of the slow readers' timeouts.

**Fix.** The server remembers each connection's rate in its latest transfer, without stalls of over an eighth of the timeout.

- A call that needs at most a quarter of that rate is not refused for the backlog. Nor is a connection's first transfer, if another one has twice its timeout.
- A connection is slow below 10 MB/s, or if it has no rate yet and a timeout above 2 s. While 16 or more clients hold large messages, slow ones leave an eighth of the memory free.

| Virtual time, responses per second, of 29 | Before | After |
|---|---|---|
| The memory is full | 0 | 28 |
| The healthy client was paused for 1.2 s | 1 | 29 |

With real processes, the script passed three of three runs on a loaded host. On another, idle machine with 300 slow clients and a timeout of 60 s, 10 of 36 healthy clients got under 20 MB/s, against 36 of 36 before.
Most were refused within the first 6 s of the load; that was not traced.

**Failed attempts.** Exempting every connection without a rate let clients that had found no memory repeat an overload (`ClientsThatFoundNoMemoryDoNotRepeatTheOverload`). Counting only measured connections as slow starved the healthy client
for the 5 s in which the others filled the memory. Keeping the eighth free at all times refused calls of a few clients that fit, and failed three tests.
Keeping it only once a fast client had found the memory full starved that client for up to 7 s with real processes, because 300 equal shares finish nothing for a long time.

**Cost.** 4 bytes per connection. With many clients, slow clients get 13/16 of it instead of 15/16.

**Limits.** With a timeout above 2 s, a new fast client competes with the slow ones as an equal until its first transfer.

**Tests.** `SlowReaderAdmission.*`.

## Open: a server whose sends are slow

**On that other machine the script's load of 200 clients still starves the healthy ones:** 30 of 36 got under 20 MB/s, mostly 1 to 6, and 24 of 36 did before that fix. Those runs were not traced. Virtual time shows the same rates once a batch costs
the server 35 us, even with 10 slow clients. Their link carries 22,000 datagrams per second, each in its own batch, which takes 80% of the thread. A trace shows two limits:

- With 10 clients, the wait for the others' sends counts as a queue in the network, and the healthy flow's target is a tenth of the server's: 265 bytes.
- With 250, the thread is saturated, and the bulk interval of 7 to 16 ms applies to all flows.

**Failed attempt.** A target of 400 us instead of 30 us for the socket's queue, while small calls are rare, raised the healthy client from 2 to 15 responses per second at 30 us per batch, and changed nothing at 35 us or more.
The slow flows would need larger batches. They send single datagrams so that an incast does not overflow a shallow queue.

**Test.** `KnownIssue.SlowReadersLeaveAServerWithSlowSendsToAFastReader`.
