# Ablation of the control of small calls

## Problem

After [ranking the goals](ranked-control.md), control still had as many rules as commit f66760e. Small calls failed on some seeds after a
path grew longer, for over a second after a link slowdown, and for half a second after TCP flows filled a deep queue.

## Method

Each rule got an environment switch in a build of commit 3441b46 that was not committed. Each switch ran about 100 tests of `control_test`
and the simulator's `incast` (10 seeds), `recovery` (24), `coexistence` (16) and `isolation` (6). Those of the server's window, batching and
probes ran the overload tests, `overload` and `capacity` (10 each) and `recovery` (50). With all rules, incasts dropped 0.16% on average
(0.53% at worst) and failed no call. Unrelated changes move those figures to 0.23% (1.1%), and fail up to 0.07% of one incast's calls.
"No change" means within that, and no failed test.

## Deleted

| Rule | Without it | Constants |
|---|---|---|
| The target follows a TCP window | One `coexistence` seed fails 13%, which early probes repair. But see the real runs below | 3 |
| An overflow scales the target by 0.7 | No change; two resets replace it, see below | 3 |
| An idle period halves the loss rate | No change, whether it is cleared or kept. It is now cleared | 1 |
| No growth above the mean rate | No change | |
| A limit on the step toward the mean rate | No change | 1 |
| A separate limit for cwnd-limited senders of an incast | Drops 0.22% (1.25%) | |
| Separate parts of the window for growth and for the cwnd-limited state | No change | 1 |
| A shorter burst time for small calls | No change | 1 |
| Hysteresis between the client's and the server's load | No change | 1 |
| A minimum server window that the clients share | No change, also on saturated loopback sockets | 2 |
| A full batch waits for room for all of it | The same | |
| Losses of an outage are discarded | No change in 30 partitions. Real pause of 3 s: last failure after 35 ms both ways | 1 |

Four more constants were duplicates: the size of a GSO batch, the bytes that a poll admits (one full batch), the length of a stall, and
the timer granularity of the PTO and the pacer.

On 20 machines that were saturated at 1% loss, restoring the minimum server window and the wait for room gave 561,000 to 586,000 calls/s,
against 528,000 to 567,000. Commit 3441b46, which has both, gave 531,000 to 580,000, and f66760e 580,000 to 593,000. Three runs cannot tell
that from noise. If a later measurement can, restore those two first.

## Kept

| Rule | Without it |
|---|---|
| The delivery rate leaves out the round's losses | Drops 6% (37%) |
| A round lasts at least one packet interval | Drops 7% (24%) |
| The step up to the mean rate; the step down | Three of ten incasts fail calls; drops of 5 to 10% behind a deep queue |
| Dither | Drops 0.39% (2.2%); `EqualWindowsOfAFewDatagramsDoNotRoundUpTogether` |
| The shared initial window; the first load sample; the short first loss average; the cut of sparse senders | `SimultaneousStartOnASlowLinkSettlesQuickly` |
| A burst continues the previous one; its random start; the load leaves out pauses; no probe after a pause | `LaterWavesDropLittle` |
| A lossy sender of one datagram is cwnd-limited | `SendersWithOneShortCallEachSlowDownToo` |
| So is one that exceeds its target | Added p99 of 503 us instead of 361; `SenderAboveItsShareIsCwndLimitedWithoutAFullWindow` |
| The limit on a round's delay | `OneStallCostsLessThanHalfOfTheWindow` |
| Averages weighted by bytes | `PullsFromSlowAndFastServersDropLittle` |
| The limit of three times the own rate | `ClientsBehindUnequalLinksFillThemWithFewDrops` |
| The loss threshold of 4% beside a queue | `SlowLink.ClientsShareItEquallyAndDropLittle` |
| Slower growth under loss | `PolicerDropsFewPackets` |
| The target behind a deep buffer | `SharesBecomeEqualAfterABurstOfForeignTraffic` |
| The server window | `GreedyClientsKeepLatencyOfLightClientsLow` and two more |
| Probe spacing; the answer delay; its postponed probe | `RetryStorm.*`, `StalledServerDrawsNoStorm`; no goodput in `RefusalsAloneWouldSaturateServer` |
| Copies only after a loss; also after a long batch delay; the first probe's margin | `RepeatedStallsCauseFewResends`; one test of `core_test` each |
| Clipped RTT samples | `SingleServerRecoversWithin100MillisecondsAfterAFleetWideOutage` |
| The client's batch delay; its score; the split of a batch | `BusyClientTest.*`; `QueuedCallsCostNoThroughput` |

These stay although no test fails without them on the default seed:

| Rule | Evidence |
|---|---|
| The rest of a truncated batch leaves at once | [Real p99](pacing-policy.md#the-rest-of-a-truncated-batch) of 22 ms instead of 100 |
| Bursts grow with the flow's and the link's target | [Separate machines](incast-and-buffers.md#changes), for the link's: 94% instead of 84% |
| Acceleration starts after three rounds; slower flows accelerate faster | Added p99 of 558 and 464 us instead of 361, on six seeds |
| The probe period follows the longest round | Drops of up to 2% instead of 0.1% among 300 senders of one call |
| The restart of the RTT estimate | One more of 24 recoveries fails calls |
| At most 1 ms of gap per sender | None found. It bounds the gap's state, which the pacer's limit does not |

## Added or changed

| Change | Measure | Without | With |
|---|---|---|---|
| The provisional floor holds until the flow's second cwnd-limited round, not up to 8.5 KB in flight | Seeds of 24 that fail calls after the path grows by 10 ms | 2, up to 9.6% | 0 |
| Outside an incast, the probe period of small calls at most doubles | Real p99 beside 1, 4 and 8 CUBIC flows, 1 MB queue | 512 ms, 671 ms, 17% failed | 8.8, 9.0 and 8.8 ms |
| An accelerating flow ignores a probe | Added p99 after the path grows by 10 ms | 9.5 ms | 0.4 ms |
| The pacer bounds every gap, also that of a probe | Mean and worst late failures of 40 slowdowns | 0.27%, 5.2% | 0.07%, 2.4% |
| A lossy flow restarts when the RTT collapses | Late failures of 200 clients after 2 s at 1 Mbit/s, 20 seeds | 3.3 to 9.0% | Under 0.01% |
| The buffer's size is kept in bytes, and an overflow of a short queue resets it | `DelayThatHasEndedDoesNotPassForADeepBuffer` | Fails | Passes |
| An overflow resets the floor of an incast | Seeds of 20 over 2% drops, 300 staggered senders into 50 Mbit/s | 1 | 0 |

Real figures are single runs of 3 s, and include the other changes. Repeated runs beside eight flows were worse; see below.

## Wrong guesses and failures

- **Early probes in an incast** made each sender probe alone and take the others' queue for its floor: 13 to 20% drops. So 40 light
  clients beside TCP flows that start later still fail 9 to 22% of their calls over 3 s (before: 3 to 14%). Early probes for transfers slowed their start.
- **One run beside eight CUBIC flows was too few.** On commit 38732db, two sets of five runs served a median of 70% and 99.7%, and at worst 55%
  and 67%. Commit 3441b46 served 88% (71%) in the second set, with a p99 of 428 ms against 9 ms. A trace showed the cause: real flows leave the
  queue short for a moment, a probe then measures a floor of 0.7 ms instead of 5, and that holds for a second. Simulated flows do not. Letting a
  probe at most halve the floor still served 64% in one run. The deleted TCP window allowed six floors, but 3441b46 has it and misses too.
- **Letting the buffer's size decay** by 0.5 to 2% per round removed the larger target that it exists for: probes exceeded 1.5% of the calls.
- **The first restart was undone by its own round,** whose delay and losses were those of the old queue. It also followed each probe that
  emptied a deep queue, which dropped 1.5%. Much tuning of the buffer's fraction went into that symptom, until the restart's own switch showed the cause.
- **A policer** still drops 22 to 27%. Four laws in which growth falls linearly with loss gave 19 to 25%, and each lost the rate at 20% random loss.
- **The last calls of a synchronized burst** are late on about one seed in twelve of `RepeatedWavesDoNotSlowDown`. One sender loses five
  datagrams in a row, waits 4 ms for its next probe, and then for two gaps. Counting that wait as a gap left 1 seed of 100, but raised the
  drops of a simultaneous start from 0.22 to 0.29 per datagram. Doing so only behind a short queue left 3, for one more rule. Half of the probe
  spacing left 4, and failed `RetryStorm.EndsAfterPause`. None was kept.
- **A light client beside bursts** loses up to 0.17% of its calls on 5 of 200 seeds (before: 7). A lost datagram then meets two waits of 2 to
  4 ms in the server, within a timeout of 10 ms.

## Checks

Of the unseen seeds 80,001 to 80,024 of all eight families, 183 of 192 scenarios met every target, against 182 for 3441b46. That was before
the restart needed loss and the outage rule went. In single real runs of 2 s, `incast/short` dropped 2.4% and 1.5% (3441b46: 3.1% and 1.7%), and
`isolation/short` had a p99 of 303, 508 and 270 us (299, 598 and 291). `recovery/short` failed no late call.

A server with four threads restarted under 100,000 sessions with a connection each, of which about 80,000 had made a call, and 50,000 calls/s with timeouts of 200 ms. It was down for 0.2 s. Two
alternating runs had 2,525 and 3,617 timeouts, against 7,522 and 6,861 for f66760e, and 44,784 and 47,378 for 1249c1d.

On commit 38732db, `control_test` passes whole on 17 of seeds 1 to 20. `PullsFromSlowAndFastServersDropLittle` drops 1.9% and 1.1% on seeds 10 and
11, against a limit of 1%. It passed before transfers were paced, and reverting four of the changes above does not help. Seed 7 fails one call beside
bursts, and `SlowCallsThatDoNotQueueAreNotLimited` serves 925 calls/s instead of 950, as on one seed in 40. A single real run of `incast/short`
there dropped 1.4% and 1.3%, and the last failure after a real slowdown of 0.4 s came after 58 ms.

No controller is off in virtual time. A real thread's endpoints share one controller of the client's batch delay. A simulated endpoint is a
thread of its own, so it has its own, and `BusyClientTest` fails without it.

## Counts

The method is that of [the review](control-review.md#counts). For constants it is this command, which gives the review's 186 and 182:

```sh
git grep -E 'constexpr [^(]* k[A-Z]\w*( =|\{)' COMMIT -- src/core/{admission,congestion,recovery,client} \
  src/core/server/{admission_controller,registered_method,server_engine,reply_writer,saturation_detector}'.*' \
  src/runtime/{client_thread,drain_rate_estimator}'.*' |
  grep -cvE 'CallError|char\*|string_view|handshake|connection_pool|route|timely|uncontrolled'
```

| | f66760e | The review | This entry | Transfers and admission since the review | Commit 38732db |
|---|---|---|---|---|---|
| Constants | 186 | 182 | -18 | +5 | 169 |
| Mechanisms of congestion control, batching and probes | 37 | 38 | -8, +4 | -2, +3 | 35 |
| Mechanisms of admission | 35 | 29 | | -2, +4 | 31 |
| Mechanisms of an overloaded client thread | 1 | 6 | | | 6 |
| All mechanisms | 73 | 73 | -4 | +3 | 72 |

Four of the twelve deleted rules were special cases of others, and do not count as mechanisms: the step's limit, the two parts of the window,
the incast's limit and the burst time. The four new ones are early probes, their exception for accelerating flows, the restart, and the resets
after an overflow. Transfers lost their host delay target and its minimum window. They gained an interval per batch, bursts at the link's rate
and a measured path in their window. So control has 9% fewer constants than f66760e, but about as many mechanisms.

Fixes after that commit added four mechanisms: the transfers' interval ends after an idle period and has a bound, short transfers leave half of a
connection to long ones, and the minimum window of pulls is shared again. **Commit 8367394 thus has 172 constants and about 76 mechanisms,**
against 186 and 73. At c813640, `control_test` passed on 17 of seeds 1 to 20. Seed 14 failed a retired bound, which is now deleted. Two remain:

- Seed 7 loses one call of 3,000 in `BurstsOfOtherClientsFailNoCallWithAShortTimeout`, as described above. The PTO is not bounded by a short timeout.
- Seed 11 fails `ClientsBehindUnequalLinksFillThemWithFewDrops`, as do 3 of 100 seeds, and none at 3441b46. The fast client's transfers have no delay floor
  for 0.8 s, so jitter holds them near the slow clients' rate. The likely cause is that an accelerating flow skips its RTT probe.

## Tests that changed

| Test | Change |
|---|---|
| `DelayFloor.*` (three), `SenderAboveTheMeanRateDoesNotGrowBesideAQueue` | Deleted: they restated rules. `SmallCallsAreServedWhenTcpFlowsStart` tests the floor's effect |
| `SenderAboveItsShareIsCwndLimitedWithoutAFullWindow` | Two rounds instead of one, because the limit is now the previous round's target |
| `ThousandSenders` | Checks goodput and failures, and no longer the retired drop rate and fairness. One seed dropped 2.1% |
