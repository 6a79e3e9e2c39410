# A failback ended a paused standby's calls early after any `set_addresses`

**Found by** a model tester, by reading, and reproduced in virtual time only. Long after a `set_addresses`, a session failed over to its standby, which
then paused for 1 s while the primary returned. The standby's calls ended as `session_reset` and `unknown` instead of completing.

**Cause.** `RouteSelector::has_replaced_list_` was never cleared, so every return to the first address counted as the application's choice. The silent
connection then gave up its slots after 40 ms instead of 1.5 s.

**Fix.** Leaving the first address clears the flag.

**Cost.** After such a failback, a dead standby's slots return after 1.5 s, as with any other list.

**Test.** `MutableNameTest.FailbackAfterAnEarlierReplacementKeepsTheCallsOfAPausedStandby`.
