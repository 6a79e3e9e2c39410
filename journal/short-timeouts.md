# Short timeouts, and an ablation of overload control

T is the timeout. Simulated figures are from `crpc-simulate-control`, with a 10 us handler and 1% loss. Real ones are from `bench/run` on eight vCPUs of a busy machine.

## Goodput at 2.3 times the capacity

With 200 clients and T = 3 ms, the server kept 75% of its peak. A batch holds two calls there, so the time for refusals matters.

| Change, each alone | Simulated goodput, relative |
|---|---|
| None | 98.4 |
| A wait limit of T/4 or T/6 instead of T/8 | 98.4, 98.9, and more `unknown` |
| Clients hold calls for T/2 instead of 3T/8 | 98.3 |
| Twice the gain of the collection interval | 100.9 |
| Refusals take a quarter of the server's time instead of an eighth | 84.8 |
| **A sixteenth** | **106.9** |

With all changes of this entry, the real server keeps 86%: 77,500 calls/s against 71,700 for 5dc1139, in two alternating runs. The limit of 150 ms on a retry time is now reached with 1,300 clients per thread instead of 2,500.

**Later runs** on an idle machine gave 73 to 80%. A datagram carries 2.1 calls there and 3.7 at the peak, and refusals take a sixteenth of the time, which by the cost of a batch allows about 81%.
On a busy machine, two runs each of a thirty-second for refusals, twice the interval's gain, both, and a wait limit of T/4 gave 74 to 78%, against 79% unchanged.

## Light clients beside a spike

`recovery/short` failed 3.5% of its calls, against 2.5% at 5dc1139. The wait limit had become an eighth of the longest missed timeout, where it had been an eighth of the median time remaining.
Clients hold calls in an overload, so the median is shorter, and so was the queue.

| Variant | Failed calls of the light clients, simulated |
|---|---|
| The detector of 5dc1139 | 1,280 to 1,400 |
| The longest missed timeout | 1,590 to 1,680 |
| The median | 1,360 to 1,460 |
| **That, and a sixteenth for refusals** | **1,170 to 1,220** |
| That, and flows are sparse up to two thirds of an equal share instead of half | 940 to 950. Rejected: a transfer lost its tenth of a saturated thread |

The real run now fails 1.6%, against 2.0% for 5dc1139.

## 2,000 clients at 90% load

The server is busy for about 93% of the time, so chance queues of 0.5 ms are common. Four things turned them into failures.

| Cause | Remedy |
|---|---|
| Once the queue exceeded the PTO, every waiting client sent a probe, and the probes took the spare time | If T is under 32 batch delays, the first probe waits for three batch delays or T/2 |
| A late, empty probe leaves no time for a retransmission | The first two probes then carry copies. The second follows within T/4 |
| A call could wait for a batch delay of 2 ms with T = 2 ms | The batch delay is at most 3T/8 |
| A retransmission with little time left was late in any queue, and started an overload that refused 50 calls | A late call counts only behind a queue of half the median timeout, instead of an eighth |

| Failed calls, mean of six seeds of 1 s | T = 2 ms | 5 ms | 20 ms |
|---|---|---|---|
| Before | 0.27% | 0.28% | 0.02% |
| After | under 0.01% | 0.00% | 0.00% |

Copies alone, or the late probe alone, met the limit of 0.01% on four of six seeds; together they met it on six. A first probe at 0.35 to 0.45 T lets one seed of eight fail 1 to 3% of its calls.
At 0.55 T, most seeds fail 0.02 to 0.04%, because too few attempts fit.

**Wrong guess: the limit on the batch delay is free.** It cost an overloaded server nine points of real goodput (78% instead of 87%), so it does not apply for 150 ms after a refusal.

**Still open.** With T = 2 ms, four of twelve intervals of 200 ms fail two or three of 10,600 calls, and the test allows one. The likely cause is a lost call whose copy meets a queue of 1 ms.

## Each rule switched off

Each switch ran the overload tests of `control_test`, and the families `overload`, `capacity` and `recovery` on seeds 6001 to 6020. With all rules, 58 of those 60 scenarios meet their targets.
The two others overload a client's thread with its own callbacks, and end up to 8% of the calls as `unknown`.

| Without | Scenarios | Other effect | Verdict |
|---|---|---|---|
| Any verdict of overload | 46 | 43 tests fail; 14% `unknown` on average | Kept |
| Shedding in the client | 55 | Five tests fail | Kept |
| The collection interval | 57 | Two tests fail; calls fail below capacity | Kept |
| Retry times | 58 | Five tests fail | Kept |
| The overload lasts until the last retry time | 57 | One test fails | Kept |
| The measured batch cost; its part per packet | 58 | One and two tests fail | Kept |
| Reading the socket every 0.5 ms for short timeouts | 58 | Two tests fail | Kept |
| An overtaker's reply leaves at once; the exemption of long responses | 58 | One test each fails, on one or two of seeds 2 to 5 | Kept |
| One batch until its ack, after a refusal | 58 | 44 instead of 51 goodput in the first 100 ms of 1,000 clients with T = 5 ms | Kept |
| Cheap calls run until the retry time | 58 | 3 points less goodput with a handler of 0.3 us | Kept |
| No refusal within eight batch costs; reading the socket ahead | 58 | None here | Kept for [earlier figures](overload-model.md#each-rule-switched-off), which were not repeated |
| Calls that lose T/2 to a retry time are shed | 58 | None measured. By the code, they would end as `timeout` instead of `server_overloaded` | Kept |
| The exit of the deferred limit at 60% of the throughput | 58 | None, even where it should apply | [Replaced](deferred-backlog.md) |

`SaturationDetector` selects parallel connections and `SlowHandlerDetector` feeds a metric. Neither takes part in admission.
