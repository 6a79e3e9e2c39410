# After heavy loss, a cancellation waited for over 20 s

**Found by** the simulator, with seed 870277617, one of 300,000: a call had no resolution 20 s after the last fault.

**Cause.** After losing half of its packets, the flow of small calls had a very long gap, and its CANCEL waited in it. Only a quarter of a call's timeout limited that gap, and a call may have no deadline.

**Fix.** A gap is also at most 1 s.

**Cost.** None for timeouts of up to 4 s. An incast whose equal shares need longer gaps drops more; that was not measured.

**Test.** `SimulationRegressionTest.GapAfterHeavyLossDoesNotHoldACancellation`.
