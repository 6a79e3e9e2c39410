# A held reply discarded answers that it then acknowledged

**Found by** the simulator's seeds 17975 and 18671, as a regression of 9f149b5.

**Cause.** The copy of a request begins a new datagram of the reply. If its call was deferred, that datagram stayed empty, so the reply looked empty and was held, which discarded its earlier datagram.

**Fix.** A reply with more than one datagram is never held.

**Test.** `SimulationRegressionTest.ReplyWithAnEarlierDatagramIsNotHeld`.
