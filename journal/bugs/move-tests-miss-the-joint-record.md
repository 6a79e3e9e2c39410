# Move tests failed on other seeds

**Found** by a model reviewer, who ran the scripted tests of moves on other seeds than their own. Two failed on one seed, and the failure was not traced.

**Cause.** The tests, not the protocol. On version 0.2.0, `MoveIsCancelledIfTheJoinerCrashes` and `CancelledMoveStartsAgainInANewEpoch` fail together on 6 of 2,000 seeds. They polled for the record with next members every 500 us, and a takeover can take less. In the traced seed the joiner had acknowledged the new epoch before it was killed, so the move rightly finished, and the test's second kill left one member. `RecordThatARollbackHasErasedIsNotTheOutcomeOfTheSwap` missed its own precondition for the same reason, on 97 seeds. No safety check failed on any seed.

**Fix.** These tests poll every 10 us, which is less than the store's delay.
