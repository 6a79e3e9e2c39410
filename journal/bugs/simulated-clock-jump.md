# The simulator's checker expected a thread to see a clock jump in the past

**Found by** the simulator, with seed 810226246: "call 454 completed 3802080 ns after its deadline". The first guess, the expiry of queued calls in
groups, was wrong: the call had been transmitted.

**Cause.** The checker was wrong. The simulator runs a poll at once, and moves the thread's clock ahead of the machine's. A jump of 9.07 ms passed the
call's deadline at 51.85 ms, when the thread had already run its poll up to 52.90 ms. A real thread would have seen the jump in that poll's check of the
deadlines; the simulated one could not. It completed the call in its next poll, which read 32 batches from each of two sockets.

**Fix.** The checker subtracts the part of each jump that follows the deadline on the thread's own clock. The tolerance is unchanged, and lateness from
before a jump now counts too. The first replacement treated the jump as a stall up to the thread's time; a model tester found that less strict, and proposed this rule.

**Test.** `SimulationRegressionTest.ClockJumpReachesABusyThreadAfterItsPoll`.
