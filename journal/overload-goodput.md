# Goodput with large responses, and calls that leave too late

Five known issues of overload had three causes. All figures are from virtual time, and T is the timeout.

## A handler's time counted as that of a transfer

**Problem.** Four clients of a 1 ms handler with responses of 60 KB got 650 of 1,000 calls/s. No call was refused or timed out in the server, which was simply idle.

**Cause.** Transfers yield until they use a tenth of the thread. The time of a batch with a pull included its handlers, so the server kept asking for longer intervals.
The same intervals were the untraced reason why transfers [moved at 10 MB/s](bugs/limits-of-late-connections.md) beside an idle server.

| Calls/s: mean (worst) of 12 to 40 seeds | 4 clients, 60 KB | 4 clients, 300 KB | 40 clients, 70 KB |
|---|---|---|---|
| Before | 651 (342) | 878 (830) | 938 (748) |
| Without the handlers' time | 966 (930) | 903 (842) | 974 (928) |
| With all changes of this entry | 971 (918) | 883 (822) | 981 (970) |

With 300 KB, the transfers' share of 250 MB/s is the limit: it carries 833 calls/s. The test's 850 holds on its own seed, and on 16 of 20 others. Not counting the wait behind those handlers gave 917 calls/s, but still 834 at worst of 24 seeds, and was not kept.

Those low seeds ended when a connection with a [spare rate](bugs/slow-readers.md#they-also-got-that-client-refused) was no longer refused for the server's backlog. The worst of 80 seeds rose from 808 to 884 calls/s,
and the median stayed at 896. The test is `FewClientsWithLargeResponsesKeepTheGoodputWithEverySeed`.

## Admission followed its own refusals down

**Problem.** Responses of 30 KB on a path of 10 ms kept 559 of 960 calls/s.

**Cause.** Admission allows a backlog of a quarter of T at the measured throughput. A short transfer takes three round trips however empty the link is, so each refusal lowered the throughput, and that the next limit.
The backlog was also computed from the needed rates, and eight transfers near their deadlines needed twice the limit.

| Variant | Calls/s |
|---|---|
| The backlog is at most the remaining bytes, with twice that as the limit | 630 |
| The peak throughput since a transfer was last late | 732 |
| A peak that never falls, and that limit | 819. It cut the goodput of the 300 KB handler to 709, at worst 264 |
| The remaining bytes, and a throughput that falls four times slower | 804 |
| **The remaining bytes, and eight times slower, both only for transfers of up to 132 KiB** | **819; 1 of 40 seeds is under the test's 768** |

A slower fall for all sizes delayed the recovery of clients with links of their own, and cost two-way calls of 1 MiB 8% of their goodput.

Any looser limit harmed servers whose handler is the bottleneck, because the link's limit had also kept their socket short. Admission therefore takes 16 times a call's wait in the socket off its time remaining.
With the peak, 40 clients of a 1 ms handler kept 830 calls/s (worst 384) without that, and 982 (972) with it.

**Wrong guess.** `TransferBackoff` was the suspect. Without it this case gains 3%, and 16 other tests fail, several with no goodput at all, so it stays.

## Calls left with less time than they needed

No call was shed in the first half of T, and the time that a call needs had two gaps.

**A starving client.** Among 24 clients of an overloaded link, one sent each call with 1.1 to 1.4 s remaining, where a call took 1.3 s. It timed out after using the link, while the next call aged.
Timeouts now count for the recent duration, and a session with late calls sheds from T/8 on. Seeds 11 to 50 pass; 3 of the first 12 had failed. Chance in the order of admission was a wrong guess.

**Slow callbacks.** Answers waited in the client's socket for up to a whole T. A call now needs 1.5 such waits after half of T, and four once its session has had late calls.

| Variant, at 1.8 times the thread's capacity | `unknown` |
|---|---|
| Before | 11.3% |
| 1.5 waits | 1.1%. Those are the calls that lose a datagram: a probe and a retransmission wait for the thread too |
| Four waits, only while the session has late calls | 13% or more: once a poll lasts longer than T, all calls are issued and sent together, and none is late in the client |
| The window of the server's queue also covers the client's socket | 8.4%: two datagrams per connection are already too many |
| Four waits always | 0.7%, but by the code it sheds the second half of a feasible burst |
| **1.5, or four with late calls** | **0.77%, at worst 0.93% of 32 seeds** |

Only a wait that recurs in two round trips counts, or one blocked callback would fail the calls behind it. The wait also stops a default session from adding slots: without that, seed 780021 of `overload` had 1.05% `unknown` instead of 0.28%.

## Still open: rare callers

370 clients that call once in eight timeouts keep 54% of a link. The link is full: paused transfers resume with too little time, and new ones run for two samples before any can pause.

| Variant, none kept | Goodput |
|---|---|
| Pausing in order of remaining bytes, or of needed rate | 52%, 34% |
| Pausing and resuming at a third of the throughput, and no general end of pauses | 76%; a burst of requests on a long path finishes 7 instead of 8 |
| While most connections are late, a new transfer starts paused | 59% |
| That, resuming at a third of the throughput, and pauses that last down to a load of 0.8 | 87% |

The last variant passes the test, and broke five others. By the code it also pauses a new client that fills a link of its own beside slow clients, and independence ranks above goodput.
