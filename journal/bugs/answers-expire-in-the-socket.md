# Slow callbacks end answered calls as `unknown`

**Found by** a model tester, with `crpc-simulate-control overload --seed 6005 --seed 6012`.

**Symptom.** The callbacks of a client thread need 1.1 and 1.8 times its time. Goodput stays at the thread's capacity, but 5.2% and 7.9% of the calls end as `timeout` and `unknown`. The target is 1%.

**Cause.** The answers are in the client's socket when their calls expire. `LoadShedder` sends a call if 1.5 round trips of its timeout remain, and the round trip, 60 us here, excludes the time
that an answer waits behind the callbacks of earlier ones. Loss recovery runs on the receive horizon for that reason, but deadlines run on the clock.

| Variant, in virtual time | Unknown, seed 6005 | Seed 6012 | Why it was not kept |
|---|---|---|---|
| Now | 5.2% | 7.9% | |
| Transmitted calls expire only up to the receive horizon | 0.8% | 0.7% | Every timeout is then late by the socket's backlog, which has no bound. Promise 2 ranks higher. |
| A call also needs the smoothed lag of the horizon to be sent | 2.2% | 1.1% | It is one more rule, and misses the target. |
| The same, with twice the lag | 2.2% | 1.2% | |

**Fixed** later by [shedding for that wait](../overload-goodput.md#calls-left-with-less-time-than-they-needed). The test is `OverloadScenario.SlowCallbacksLeaveFewOutcomesUnknown`, which had 11%.
