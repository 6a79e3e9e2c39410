# What transfers added to small calls, by cause

[Earlier tuning](isolation-tuning.md) lowered the transfers' queue target and gained little. Traces of each control round, on real sockets and in
virtual time, showed five separate causes.

| Cause | Evidence | Change |
|---|---|---|
| **The small calls' batch delay.** Their wait behind a transfer's batch raised it to 500 us, although their datagrams carried 1.01 calls | Beside 3 pulls, the link's delay was 28 us and the p50 78 us, but the p90 352 us: a tenth of the calls followed another within the delay | A wait counts only from the end of the thread's latest transfer batch |
| **An ack per datagram.** A link splits a GSO batch, and the server answered each part | With 8 us per send, acks took over a third of the server | A flag says that another packet follows, and the ack waits up to 50 us for it |
| **Short batches.** Eight windows of 4 KB, sent in halves | Two client threads were 95% busy with 120 MB/s | The smallest window is 30 us of the link's rate, followed by a gap, instead of one datagram |
| **The target counted bursts twice.** The jitter that an RTT probe measures includes the other transfers' bursts | 58 us of jitter on a link without any, in a target of 165 us | With over four transfers the target has the longer of the two, and from 2 KB instead of 6 |
| **A slow client's socket.** No rule slows pulls below 250 MB/s | 20 ms in the socket | `PullPacer` |

## Each change in virtual time

`UploadsAddUnder500MicrosecondsOnHostsWithSlowSends`: 600 callers and 8 uploads at 1 Gbit/s. Alone, the p99 is 114 us. Variants differ by about 40 us by chance.

| Variant | p50, us | p99, us | MB/s |
|---|---|---|---|
| Before | 282 | 1,425 | 119 |
| Delayed acks | 204 | 1,007 | 120 |
| And no batch delay for waits behind transfers, and a minimum batch of 40 us | 147 | 737 | 119 |
| And the smaller target, with a batch of 30 us | 90 | 540 | 111 |

The last two changes work only together: with a smaller target but no minimum batch, the p99 was 753 us.

`crpc-simulate-control isolation many-callers slow-sends link`, seeds 21 to 44, which were not used for tuning, with nearly the final constants: 82 of 96 scenarios meet all targets instead of 78.
The mean added p99 of `slow-sends` fell from 473 to 309 to 358 us. **The price:** 18 of its 24 scenarios keep 70% of the spare rate instead of 20, and the worst 15% instead of 30%.
With the final constants and seeds 601 to 610, 9 of its scenarios meet the target for p99 instead of 6, and 6 that for the rate instead of 9.

**Still open.** A model reviewer ran the test of the table on 20 fresh seeds, and 11 missed its limit, with 504 to 691 us. `UploadsAddUnder500MicrosecondsWithEverySeed` is the expected failure.

A later attempt varied the minimum batch, `kMinBatchTime`, in that test on seeds 201 to 212. No value beat 30 us, so nothing changed. Seeds 205, 206, 208 and 209 miss the limit with every value; why those do was not traced.

| Minimum batch, us | 12 | 20 | **30** | 35 | 40 | 50 | 70 |
|---|---|---|---|---|---|---|---|
| Seeds of 12 that add over 500 us | 12 | 12 | 4 | 4 | 5 | 6 | 11 |
| Worst added p99, us | 749 | 841 | 636 | 642 | 724 | 685 | 773 |
| MB/s, with the small calls | 117 to 119 | 117 to 119 | 110 to 113 | 107 to 110 | 107 to 111 | 99 to 105 | 90 to 104 |

## Open: a short overload of a server with slow sends

In `slow-sends` with seed 771016, 600 callers make 40,000 calls/s beside 15 uploads, and a send costs 10 us. With other seeds for that scenario's losses and arrivals, half of the runs add over 1.5 ms to the p99, and the worst 5 ms.

A trace shows one chance burst of calls that raises the median latency from 0.2 to 0.5 ms. The datagram rate then rises by half although fewer calls complete, probably from probes, and the median reaches 4 ms within 20 ms.
The queue drains after about 40 ms, without a drop or a failed call. The p99 takes another 350 ms to fall, probably because the callers' probe timeouts still reflect the queue. The
[backoff behind late answers](late-answers.md) starts only at 4 ms, so it neither causes nor prevents this. No fix was tried.

## A slow client

`PullsOfASlowClientThreadAddUnderOneMillisecond`: the round trip is 2 ms, and the thread can receive 95 MB/s. The rate includes the start.

| Variant | p50, ms | MB/s |
|---|---|---|
| Before | 18.6 | 94 |
| A limit on the pulled bytes that follows a wait of 300 us, or of 500 us | 2.0; 3.0 | 27; 60 |
| A gap between pulls that follows a wait of 250 us, 500 us or 1 ms | 2.5; 2.9; 3.2 | 61; 71; 77 |

The gap was kept, at 400 us. With a limit, one poll finishes several batches and sends their successors together, which then wait behind each other on an idle thread.
The pulls keep about 60 to 70% of the thread's rate, so this case can miss the target of 70%.

## What failed

| Attempt | Result |
|---|---|
| The first probe of a sparse flow always carries the request | 100 us less at p99, but a stalled server draws a copy from every client |
| A smaller target for any number of transfers | One to three pulls from a server with slow sends fell to 50 to 65% of the spare rate |
| A target in time, without a term in bytes | They fell to 24% |
| 2 KB in an incast too | Dozens of clients on 200 Mbit/s lost a few percent of their goodput |
| The minimum batch in an incast too | One of 24 `link` scenarios dropped 13% |
| Delayed acks after a gap, or at 20% loss | Goodput fell to a third, because the awaited packet was often lost or early |
| Light callers may skip the batch delay twice in a row | The same gain as ignoring the wait in the server, but a worse tail with slow sends |
| Flushing small replies before a transfer's batch | The added p99 of two scenarios rose by 90 and 200 us |

Wrong guess: that the link's queue was the main cause. In the row with responses it was 28 us of 577.

## Real sockets

`bench/run isolation/short` on an idle AMD EPYC, at 1% loss. Cells are the small calls' p99 in us alone and beside the transfers, the median (worst) of three runs of 1 s, or of 2 s with 600 callers.
The first column is from an earlier run on another host.

| Row | Added before | Busy polling | Without |
|---|---|---|---|
| 1 Gbit/s, 1 sender of requests | | 96; 287 (307) | 406; 459 (598) |
| 8 senders on the calls' connections | 711 | 96; 455 (508) | 406; 590 (713) |
| 8 senders of responses | | 100; 258 (270) | 385; 352 (918) |
| 2 Gbit/s, 100 callers, 3 senders of responses | 577 | 133; 418 (434) | 332; 549 (590) |
| 600 callers, 8 senders of requests | 936 | 154; 606 (688) | 336; 713 (942) |

Every median meets the target of 500 us; the worst runs with 600 callers do not. Transfers get 88% of the spare rate or more, except in the fourth row without busy polling: 37%.
On another host that row had 93%, against 97% before these changes, and the cause is not traced. The p99 of 5 ms that a model tester had measured without busy polling did not recur on the idle host.

**Loopback misses its target of 200 us.** One sender of requests adds 115 to 138 us, eight add 232 to 277, and senders of responses 208 to 478. A call waits there for the batch of 64 KB that the server is working on, which takes up to 50 us on that host,
and a call that loses a datagram does so several times. Shorter batches would cost the transfers their rate.

The minimum batch could at first reach 44 KB. Beside eight senders on loopback, the p99 was then above that of the previous build in five of six series on a loaded host, by 20 to 290 us.
It is now at most eight datagrams, which changes nothing up to 3 Gbit/s. In nine alternating runs the p99 was then 236 against 256 us beside requests, and 217 against 215 us beside responses.
The loopback figures above precede that limit.
