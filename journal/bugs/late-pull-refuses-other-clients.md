# One client's late responses get other clients refused

**Found by** a model tester, as a regression of f07ee1c. 40 connections kept 40 calls of a 5 ms inline handler outstanding, and each call took about 210 ms of its timeout of 1 s.
Another client requested 24 responses of 4 MB with a timeout of 450 ms, and stopped. The server then kept refusing about 40% of the small calls. Their goodput was unchanged.

**Cause.** `QueueDelayLimiter::record_late_pull` counts a pull after its call's deadline as a late call, however short that call's timeout is.
Any queue over an eighth of the median timeout then prolongs the overload.

**Test.** `LateResponsesWithShortTimeoutsRefuseNoCallOfAnotherClient`.

**Fix.** That rule is removed, which reopens a part of [the bug that it fixed](long-responses-skip-overload-control.md).
