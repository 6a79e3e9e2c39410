# One hung handler left other calls unknown

**Found by** a model tester, by reading, and shown by another on real processes.

**Symptom.** 30 s after one call had hung, calls of other sessions that had just timed out were resolved as `session_reset` and `unknown`. Their handlers answered 400 ms later.

**Cause.** The connection of a hung handler ends once it has no live call. `has_live_call` counted no call that had timed out in its handler, however recently.

**Fix.** A call that awaits its resolution is live until its own handler has hung for `give_up_timeout`.

**Cost.** The retiring connection, and with it the hung call's resolution, can last that much longer. The limit for a blocked session is unchanged.

**Test.** `LongCallTest.HungHandlerSparesTheResolutionOfALaterCall`.
