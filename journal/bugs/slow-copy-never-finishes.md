# A slow copy never finishes with a small `max_log_bytes` (open)

**Found by** a model tester, on real processes at 64052a14: a limit of 64 KiB, commands of up to 6 MB, an MTU of 576 and a loaded host. A restarted replica did not rejoin in 4 of 4 runs, one of which abandoned 401 copies in
20 s. With the default limit it was healthy after 2.8 s. Nothing was lost.

**Cause, from reading the code and from the test.** A copy counts as stalled if no chunk has arrived for an election timeout. Calls then no longer wait for it, and it is abandoned once the log has grown by another
`max_log_bytes`. If chunks are always that slow, and the load fills the limit meanwhile, each attempt ends the same way.

**Option, not tried.** Double the time after which a copy counts as stalled with each such attempt. Calls would then also wait for a copy that is blocked for good, which `BlockedCopyDelaysNoCall` forbids: before the first
chunk, the two look alike.

**Test.** `KnownIssueSnapshotTest.SlowCopyFinishesUnderLoadWithASmallLog`, an expected failure.
