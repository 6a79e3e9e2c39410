# The simulator's checker ended a thread's stall too early

**Found by** a model tester, with seed 910069529: "call 214 completed 1754722 ns after its deadline".

**Cause.** The checker was wrong. A stall of 315.9 ms was injected at 3.01 ms of the machine's time, when the thread had already consumed CPU time up
to 4.11 ms. The simulator starts a stall after that time, so the thread could run again at 320.01 ms. The checker counted from the machine's time, and
expected it at 318.92 ms. The call completed in the thread's first poll after the stall, as promised.

**Fix.** The end of a stall is read from the stalled thread's own clock, instead of being computed a second time. The tolerance is unchanged.

**Test.** `SimulationRegressionTest.StallOfABusyThreadEndsByItsOwnClock`.
