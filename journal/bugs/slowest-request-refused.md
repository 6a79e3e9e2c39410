# The slowest request of a burst was refused although it could finish

**Found by** a model tester. With `CRPC_TEST_SEED=14`, `TransferOverload.OneBurstFinishesMostOfWhatFits/Push` finished 7 of 50 requests instead of 8 or more.

**Cause.** The server refuses a request that is behind schedule if the backlog cannot finish in time. It estimated that backlog as if all transfers were only as far as this
one, which is too much for the slowest. With this seed it refused a request at 822 ms, although the link was idle from 876 ms until the deadline at 1 s.

**Fix.** `TransferBacklog` sums the bytes that really remain, and that sum plus an eighth limits the estimate. So it refuses nothing that the earlier rule would have kept in the same state.

| Seeds by finished requests | 5 or 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|
| Before, 1,000 seeds | | 3 | 383 | 614 | |
| Without the eighth, 1,000 seeds | 3 | 2 | 7 | 978 | 10 |
| After, 2,000 seeds | | | | 2,000 | |

**Cost.** One map lookup per 8 KiB of a transfer of over 66 KiB, under a lock that was already taken. Its time was not measured.

**Failed attempt.** Without the eighth, the server sometimes kept ten requests, of which up to five narrowly missed the deadline.

**Test.** `PushOverload.RequestIsNotRefusedIfTheOthersHaveNearlyFinished`.
