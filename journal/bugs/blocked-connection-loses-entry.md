# Another client takes the entry of a blocked connection

Since fixed: `OtherClientDoesNotTakeTheEntryOfABlockedConnection` passes. The rest of this entry is from when it was open.

**Found by** a model tester, as a gap in 5f258bd. 5f3382d refuses these calls even without another client.

**Symptom.** At `max_connections`, a handler blocked for 1 s while a refused client retried every millisecond. That client then got the entry, and 374 of the first client's 375 calls were refused.

**Cause,** from reading. The retiring connection closes before its successor is confirmed, so the entry is free for a few round trips.

**Not tried.** Keeping a retiring connection open while a handshake names it.

**Test.** `KnownIssueBlockedSocketTest.OtherClientDoesNotTakeTheEntryOfABlockedConnection`, an expected failure.
