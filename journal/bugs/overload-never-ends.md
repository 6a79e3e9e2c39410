# After one spike, feasible bursts were refused for good

**Found by** a model tester. After 1.5 s at three times the capacity, a server at 40% load refused 33 to 45% of its calls, with no decay in 20 s.
The load came in bursts of 200 ms every 500 ms, with a timeout T of 1 s. The socket and the worker pool both did it.

**Cause.** An overload began at a wait of 0.8 T, but any wait over T/8 prolonged it by T, and an empty queue was ignored. Each feasible burst thus
renewed the state, and lost its calls beyond the first T/8.

**Fix.** A call that meets no queue ends the overload, if the queue has not been long for 10 ms and every refused client's retry time has passed by as much.

| When a call that meets no queue ends the overload | Result |
|---|---|
| Always | Three tests of sustained overload fail: the queue is empty while refused clients wait for their retry times. |
| After the last retry time | Those pass. Of 40 `overload` scenarios from seed 3001, 31 instead of 35 keep unknown outcomes under 1%; one has 10.8% instead of 0.13%. All four have T under 17 ms. |
| T/32 or T/8 after that, and after the last long queue | That scenario has 10.5% and 6.5%. With T/8, bursts at 80% load are still refused for good. |
| 2 ms or 5 ms after that | It has 0.13%. With 5 ms, the seven scenarios that had changed most are as before. |
| **10 ms** | The `capacity`, `recovery`, `overload` and `transfer-recovery` families meet the same 152 of 160 targets as before. On 60 `overload` seeds from 4001, not used for the choice, both builds meet 55. |

The gaps of a sustained overload thus do not scale with T. Bursts that leave less than 10 ms between one long queue and the next
still prolong an overload, until a longer gap occurs.

**Test.** `BurstsAfterSpike`, for the socket and the worker pool at 40% and 80% load.
