# Promise audit

The authors of the library also wrote its tests. A model that wrote neither listed the promises of the README
and the manual, recorded new runs, and reviewed the changed fault tests. All verdicts are model-labelled.
The runs used loopback on a shared 32-vCPU AMD EPYC virtual machine.

## Records

| Record | Run | Calls |
|---|---|---|
| Chaos | `tests/chaos/run --gap-seconds 0.3 --sessions 8`: seed 8301 with 400 faults before the fixes below, seed 8302 with 170 after them | 90.6M |
| Restart | Ten SIGTERM restarts of a 2-thread server under 30,000 calls/s and bulk calls; twice each at 0% and 1% loss | 959k |
| Rotation | Three steps and an invalid file by SIGHUP at 1% loss, with a client process per key list; twice | 481k |
| Simulation | `crpc-simulate` with the tightened checks, seeds 1 to 200,000 | |

A separate script compared the histories of Restart and Rotation with the execution logs.

## Verdicts

| Promise | Evidence | Verdict |
|---|---|---|
| A handler runs at most once, and never in a later life of its server | Chaos: 109 lives, 28,761 late copies | Held |
| Every call finishes once, with its own intact response or an error | Chaos | Held |
| It finishes by its deadline, unless its thread cannot run | Chaos: 179,017 deadlines, at most 1.5 ms late; 322 unmeasured | Held |
| `executed`, `not_executed` and resolutions are true; each `unknown` gets a resolution | Chaos: 41,891 unknown outcomes | Held |
| A session stays within its slots and credits | Chaos: credit limit reached 146,580 times; Simulation | Held in these records, but **not for calls that end during a transfer**; fixed below |
| Overload queues or refuses, and loses nothing | Chaos: 83,655 `queue_full`; Simulation for server limits | Held |
| No confirmed replicated update is lost or repeated | Chaos: 58.6M updates verified | Held |
| 1% loss costs under 20% | The next section | **Missed for pipelined replicated calls**, then fixed |
| A drained restart leaves no unknown outcome | Restart: none; the only error was `server_draining` | Held |
| Rotation fails no call; an invalid file changes nothing; the old key stops working | Rotation; a running client's keys only in `RotationTest` | Held |
| No repeated nonce, visible payload, amplification or datagram above the MTU; recovery after faults | Simulation | Held |
| Forgery, replay, downgrade and floods change nothing; keys reach no log | Existing security tests only | Passed |
| Limits, option ranges, threads, buffer lifetimes, no allocation, silent idle connections | Existing tests only | Passed |
| A key file reads the same however it was saved | Nine variants accepted; an empty file refused by name | Held |
| The demo and the tests need no privileges; no process outlives the demo | Clean clone, packages present, Ctrl-C, tests on two cores (one skipped) | Held |
| Speed figures and the 0.8 ms batch delay | | Not audited |

## Loss

Rate at 1% injected loss over the loss-free rate, in alternating runs of 0.8 s with `--busy-poll`.

| Workload (endpoints x depth) | Loss-free calls/s | Ratios |
|---|---|---|
| Inline, 1 x 1 | 67k | 1.03, 0.91, 0.97, 0.88 |
| Inline, 4 x 32 | 1.1M | 0.98, 0.98, 0.99, 0.98 |
| `reorder=0.01,delay-us=20,jitter-us=10`, 1 x 1 | 15k | 0.96, 0.94, 0.95, 0.96 |
| The same, 4 x 32 | 820k | 1.01, 0.98, 0.97, 0.87 |
| Worker pool, 4 x 32 | 39k | 1.07, 1.05, 1.00, 0.95 |
| Replicated, 1 x 1 | 27k | 0.90, 0.87, 1.07, 0.95 |
| Replicated, 4 x 32 | 770k | 1.03, 0.80, 0.81, 0.89 |
| The same, 3 s | 790k | 0.91, 0.88, **0.74**, **0.74**, 0.96, 0.81 |

Nine further rounds of the last workload gave medians of 803k without loss and 613k with it, or **0.76**. Loss
at the backup alone gave 776k, at the primary alone 644k, and at the client alone 636k. The first guess, a
stalled replication link, was therefore wrong: the cost arises between client and primary.

The cause was the score that stops the server from holding replies for deferred handlers. Each variant below
alternated with the unchanged code, in eight rounds of 0.7 s. The figures are medians.

| Variant | Loss-free | 1% loss | Ratio | Ratio of the unchanged code |
|---|---|---|---|---|
| No score | 891k | 795k | 0.89 | 0.73 |
| No score, and a hold of 100 us | 936k | 827k | 0.88 | 0.73 |
| No penalty for a hold that a datagram ends early | 850k | 662k | 0.78 | 0.80 |
| No score for replies of PENDING alone, up to a batch delay of 100 us | 905k | 845k | 0.93 | 0.79 |

The last was chosen, and its worst round kept 0.85. Without any score, slow handlers would delay the final
answers of a busy server by a whole batch delay. In five further rounds each, the worst ratios were 0.90 for
replicated 1 x 1, 0.85 for replicated 4 x 32 and 0.98 for the worker pool. Chaos seed 8303, with 120 faults and
24.5M calls, then found no violation.

## Defects found in review

Neither broke at-most-once execution. Each now has a test that failed before its fix.

- A held reply hid PENDING, so the client counted an ignored early pull as lost. 300 deferred responses of
  10 KB on a loss-free path gave 1,792 retransmitted fragments and shrank the window by a quarter. Such a
  reply is no longer held.
- After a handler called `start_drain`, batched admission still ran further calls of its datagram.

## Credits of calls that end during a transfer

The review also noted that a CANCEL has no answer of its own, so an older answer could pass for one. `CreditTest`
later reproduced four cases. In each, the session counted no shared credit in use while fragments were in flight,
which breaks promise 3.

| Call | Answer that freed its credits |
|---|---|
| Abandoned while pulling | A delayed PENDING |
| The same | A delayed copy of fragment 0, which freed the slot too |
| Abandoned after an early pull | Fragment 0, ahead of the other fragments |
| Refused while pushing | The REFUSAL of its first fragment |

The last two need no reordering, against the first guess. The simulation had allowed all four. It now counts the
fragments of an abandoned pull or a refused push until their echo, and the old behaviour fails 494 of 20,000 seeds.

A frame that acknowledges CANCEL was considered, but the echo already proves that earlier packets were answered or
lost. So such a call records the latest packet number, and keeps its slot and credits until that is echoed. The
completion is not delayed; the slot returns about one round trip later.

## Cost of a cancellation

Each cancellation scanned the session's queues: 500,000 of them had not finished after 120 s. Binary search does not
apply, because the ids of a `Client` are not ordered, and a permanent index would cost every call an insertion. The
index is therefore built by the first cancellation that misses the slots, extended by later ones, and freed with its
last call. The same test now takes 0.25 s. A call that is not in the index still costs a scan of the slots.

Small calls on the virtual network took 2,427.0 instructions each under callgrind before this change, the credit fix and the
check of the dialled server, and 2,429.5 after all three; they were not measured apart. Seven alternating loopback runs
were too noisy to show a difference: 3.0M to 5.3M calls/s for both versions.

## Changed fault tests

| Change or allowance | Verdict |
|---|---|
| A call abandoned while pulling returned its slot and credits at once | Tightened. The earlier behaviour now fails seed 4. |
| Any misrouted datagram excused a lost connection | Tightened: misrouted client data does so only beside loss or delay. Obeying a RESET at once now fails seed 565. |
| An early timeout; an `executed` timeout | Legitimate. The first must be `not_executed`, and the second needs a handler's answer. |
| PENDING returns the credits of a request; only fragment 0 answers a call | Legitimate. PENDING proves delivery, and the second rule is stricter. |
| One oversized request in an empty queue; refusals under a small memory budget or a retired key | Legitimate, and documented. |
| A HELLO with a changed source, or a twice reflected control datagram, excuses a lost connection | Legitimate, but broad: it covers the rest of the seed, and waives the destination's MTU. The extra recovery time fell from 30 s to 2 s. |
| `FrameClient` waits 20 us longer | As strict. It is the documented hold in virtual time, and an unexpected answer has longer to appear. |
| `ResetNeedsKeyAndUnansweredPacket` waits 1 ms before the valid RESET | As strict. Each forgery must still count as dropped, and the new assertion excludes a delayed effect. |

## Check after the last library change

Another model that wrote none of the code repeated the chaos run once, at 650df66. Its verdicts are
model-labelled. Promise 4 was not measured again.

    tests/chaos/run --seed 94117 --faults 1000 --sessions 16 --gap-seconds 0.3 --min-calls 100000000

The checker found no violation in 166,857,093 calls under 1,000 faults.

| Promise | Evidence |
|---|---|
| 1 | 162,899,326 handler runs, 184 server lives, 40,157 late copies |
| 2 | 445,982 deadlines, at most 2.4 ms late (553 ms with the delays that the checker excuses); 640 unmeasured |
| 3 | Credit limit reached 269,763 times and slot limit 19,654,411 times; 141,226 `queue_full` |

A review of two changes found no defect. The open point about CANCEL was not examined again.

- c3bac84 reserves congestion window for bulk. Each new fragment still needs a credit, which
  `count_sendable_fragments` checks independently of the window.
- e5d7c36 sends the rest of a truncated batch earlier. Connection validation, the window and call admission
  still apply. Neither change touches duplicate detection, deadlines or completion.
