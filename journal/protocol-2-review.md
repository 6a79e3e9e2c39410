# Review of protocol 2

A model that did not write the new core ported its checkers, read it against the invariants of
[Guarantees](../docs/guarantees.md), and compared the ported tests with those of 1249c1d. The verdicts are model-labelled.
The review covered the client's and the server's call paths, the wire format, path changes and admission control. It read the
congestion controller only where a seed led there.

## Defects

None ran a handler twice or reported a false execution.

| Found by | Defect | Fix | Test in `tests/core` |
|---|---|---|---|
| Simulation | Pushed requests that were admitted together were all deferred, beyond `max_deferred_calls` | check again when complete | `DeferredCallLimitAppliesWhenPushedRequestCompletes` |
| Reading | A watermark near 2^48 truncated a block's first sequence, and a duplicate then crashed the server | drop the packet | `WindowCannotPassLargestSequence` |
| Simulation | A sealed request left after a callback of the same poll had cancelled it | flush before callbacks | `SealedRequestLeavesBeforeItsCancellationCompletes` |
| Simulation | With a smaller MTU towards the server, no pull fitted a small window, and the client spun for ever | allow one datagram of the reply's size | `PullsFragmentThatExceedsOwnDatagramAndWindow` |
| Simulation | The MTU search's holdoff of 250 ms outlasted a short `give_up_timeout` | at most a quarter of that | `SecondBlackHoleIsFoundWithinShortGiveUpTimeout` |
| Simulation | A server accepted connections on the source ports of its outgoing ones | listen port only | `ServerAcceptsNoConnectionOnItsSourcePort` |
| Reading | A retained block of one empty answer was charged 2 B and took 56 | charge 80 B per block | `MemoryLimitBoundsBlocksOfEmptyAnswers` |
| Simulation, then reading | Beside one running handler, responses that waited for their pull made each POLL draw the next: 228 MB/s outside the congestion window | a round keeps its packet bound, and repeats 64 B of a large response | `PollRepeatsEachWaitingResponseOnceAndBriefly` |
| Simulation | One pacing gap of 307 ms used up the `give_up_timeout` during an MTU search | a gap counts for at most 1/32 | `OneLongGapBetweenAttemptsIsNoStall` |
| Simulation | Requests above the server's whole memory limit slowed all transfers of their connection to two per second | no backoff for them | `RequestsThatCanNeverFitServerMemoryDelayNoOtherTransfer` |
| Simulation | With default limits, an idle server refused a method for ever, because each refusal prolonged the transfer overload | only while transfers run | `RefusalsDoNotSustainOverloadWithoutTransfers` |
| Simulation | A response that waited past its deadline prolonged the overload too, and was never resolved | only until the deadline | `ResponseThatWaitsPastItsDeadlineResumes` |
| Simulation | Behind a queue of two datagrams, rounds without loss doubled the window that the others halved. Two seeds lost 74% and 80% of their pushes, and a starved transfer ended the connection. | above 35% mean loss, grow by 10% at most: 34% and 43% lost | `RoundsWithoutLossDoNotUndoTheDecrease` |

Most needed a fault or a workload that protocol 1's simulation lacked: an MTU that stays small in one direction, a small
`max_response_memory_bytes`, or half a second of overload.

Left as it is: a response that waits for memory can be overtaken by smaller ones for as long as they keep the limit nearly used.

## The port of the tests

| Test | Finding |
|---|---|
| `SessionChurnReusesConnectionAndIndexes` | It no longer showed that indexes are reused. It now reads the index from a datagram. |
| `ServerEnforcesSlotAndCreditLimits` | Deleted with the server's sessions. Its check of a repeated fragment is restored as `RepeatedRangeDoesNotCompleteRequest`. |
| `CancelDiscardsPartialRequest` | It allows the refusal's side-table entry, and requires zero after RELEASE. Accepted. |
| `EncodingRoundsDownWithinItsPrecision` | 1/256 instead of 1/512, because the metadata flag took a bit. Accepted. |

The other changes in `tests/core` and `tests/security` rename things, or follow a removed option or a documented status.

The tests that path discovery replaced require success where they required a timeout, or lost their subject with the
redirection. One check had gone with them, and is restored: a small call succeeds after a large one has timed out on a black hole.

## Checks that changed

| Check | Change | Reason |
|---|---|---|
| Credits | Bytes in flight, divided by the largest fragment size: for pulls since they were first sent, for pushes on the connection | Lost bytes keep their credits when the MTU shrinks |
| `max_deferred_calls` | Checked at each deferral, except a method's first | The limit spares methods that have always answered inline |
| `max_connections` | One more for each connection that a HELLO has named as its predecessor | Key rotation at the limit |
| Full queue | A call may pass it if it does not enter it | A free slot needs no queue |
| Amplification | A reply need not be immediate; each datagram still draws at most one | Forwarded HELLOs and postponed batches |
| Drain | It may leave a connection behind after NAT rebinding | An idle client misses the notice |
| A changed HELLO source | No longer excuses a lost connection | The server follows its client |
| The relay's limits | From its command line | OPEN is gone |

Three of the new checks were wrong at first. A handler that waits for a chain of later calls finds a held watermark as a
deadlock; on a server with a tiny limit that handler is itself why the chain backs off, so there it answers after 3 s. New calls
are refused for 1 s after an overload. A short response can travel in two ranges, and so time out as `executed`.

Wrong guess: a client that hung in the first run of real processes looked like a pacing gap. The relay had dropped its mirrored
ports before the server had stopped redirecting.

## Seeded bugs and fuzzing

Each seeded bug used to cost a build. Now one build holds all 22 behind an environment variable, and their patterns ignore white
space, comments and the file. One bug hung the simulator for minutes in a later seed, so a run stops at its first violation.
Dropping the request when a call is repacked was not caught as a loss of integrity, because the push copies it from the block at
once; giving it a new sequence replaced that bug.

Byte edits rarely make a valid frame, so the endpoint fuzzer also inserts well-formed ones with plausible fields. 160,000 random
inputs with assertions found nothing. libFuzzer's corpus had no
input above 61 bytes after 40 s, so length control is off.

## Long runs

They shared 20 vCPUs with other work, at a load average of 85 to 145.

| Commit | Command | Result |
|---|---|---|
| 713026a | `crpc-simulate --seed-count 1000000 --jobs 12`, with assertions | 248 million calls. No safety violation; five seeds failed on liveness. |
| 4b6f00d | `tests/chaos/run --seed 1014 --faults 1000 --sessions 16 --gap-seconds 0.3 --min-calls 100000000`, with assertions | No violation in 51 million calls, 185 incarnations and 149,070 unknown outcomes |
| 713026a | The same with `--seed 1027`, release build | No violation in 60 million calls, 185 incarnations and 145,874 unknown outcomes |

Both runs of real processes exited with 1, because they missed `--min-calls`. The million seeds were not repeated after the last fix.

| Seed | Cause | State |
|---|---|---|
| 323897, 569795 | The loss of 80% above | Fixed |
| 581871 | The queue seems to hold one jumbo datagram. Each POLL's reply displaces the pulled fragment, whose loss draws the next POLL, until a `give_up_timeout` of 130 ms. | Fixed: after eight fruitless POLLs, every second gap beside a transfer draws none. Two directed tests failed to reproduce it, so the seed itself is the test. |
| 669485 | The MTU search for 576 B outlasts a `give_up_timeout` of 145 ms. | Open; the seed passes now, but nothing addressed this |
| 761568 | A server with 26 KB of memory refuses a method by its estimated response size, and the backoff drains the queued calls at two per second. A crashed client's connection probably holds the memory until it expires. | Open; the seed passes now, but no change is known to have addressed this |

## Later runs

| Commit | Run, with assertions | Result |
|---|---|---|
| 2ccdaca | `crpc-simulate --seed-count 1000000` | No safety violation. Seed 824688 failed, as did 7440914 in [the audit](promise-audit.md): under overload the PTO exceeded a short `idle_timeout`. 074d7f7 caps the PTO at half of it, and both seeds are tests. |
| 074d7f7, without its parent's change to retries | `crpc-simulate --seed 9000001 --seed-count 400000` | No safety violation. Seeds 9057161 and 9076422 fail on liveness, also without the cap. |

[Admission control](admission-control.md#stalls-that-the-simulation-found) has the later fixes of all open seeds, and what replaced the POLL rule.
The last two looked like 761568. The server keeps refusing a method (reason 11), and the client's backoff drains
its queue at two calls per second. No deadline is missed, but calls with a timeout of a day or more wait for over 20 s.
