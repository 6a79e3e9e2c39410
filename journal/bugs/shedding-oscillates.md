# A steady overload of requests ended a tenth of the calls as unknown

**Found by** a model tester, as a regression of 7ea45f8.

**Symptom.** One default session offered 800 requests/s of 60 KB to a link that carries 480. 11 to 12% ended as `timeout` and `unknown`, in waves of about 550 ms. In 5f3382d none did.

**Cause.** Shedding among the transfers also drained the session's queue, whose own shedding had kept its overload alive. Both overloads then ended, and the queue grew to a whole timeout again.

**Fix.** If calls wait for the session's slots, a shed transfer counts as a late call of that session. The script now has no unknown outcome in 7,221 calls.

**Failed attempt.** Counting it for the connection's transfers too never ends an overload [beside a backlogged stream](stall-sheds-requests-for-ever.md).

**Test.** `TransferShedding.SteadyOverloadOfShortRequestsLeavesFewUnknown` (323 unknown outcomes before).
