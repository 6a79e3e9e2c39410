# Slow readers throttled a transfer on another link

**Found by** a model tester, with real processes. Beside 100 or 200 clients that pulled over a link of 250 Mbit/s, a client on an idle link of 1 Gbit/s sometimes got 1 MB/s instead of 120.

**Wrong guess.** The server-wide mean rate was the suspect. Letting a transfer grow whenever its delay is far below the target changed nothing: a trace of a starved client showed a bulk interval of 65 ms.

**Cause.** The interval grows while transfers queue and use over a tenth of the server's thread. The slow clients sent one datagram per batch, which costs that much, at 0.3 MB/s each.
The longest interval still allows 1 MB/s, so it grew to its maximum without slowing them, and throttled only the healthy client.

**Fix.** The work of a flow that states a rate below 1 MB/s does not count toward that tenth. On a machine with a load average of about 40 on 32 cores, 3 of 90 healthy clients
got under 20 MB/s, against 45 of 90 before. One run of 5dc1139 had none of 30, and earlier ones 16 of 90.

| Virtual time: cost of a batch | 20 us | 25 us | 30 us | 35 us |
|---|---|---|---|---|
| Responses of 1 MiB in 0.5 s, before | 6 | 1 | 0 | 0 |
| After | 33 | 40 | 20 | 4 |

**Still open.** The remaining cases were not traced. Flows of just over 1 MB/s that take a tenth of the thread still bring a faster one down to their rate.

**Test.** `SlowReaders.DoNotThrottleATransferOnAnotherLink`.
