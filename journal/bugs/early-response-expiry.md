# A large response expired before a deadline of a few microseconds

**Found by** a model tester, with the simulator seeds 910099557 and 920769367: "the server changed the outcome".

**Cause.** The library was wrong. A request states its remaining time in whole microseconds, and rounds down once more to carry the discard flag. The server
added an eighth for that rounding, which covers 2 us only from 16 us on. A timeout of 4,769 ns travelled as 3 us, and the response was replaced
by `timeout`/`executed` 3,375 ns after the request's arrival, while the client could still have been waiting.

**Fix.** The margin is at least 2 us. Nothing changes for timeouts from 16 us on.

**Tests.** `ResponseExpiryTest.IsNeverBeforeTheDeadlineOfTheClient`, for timeouts from 1 us to a day, and both seeds in `SimulationRegressionTest`.
