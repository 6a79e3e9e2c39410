# Open: a lone large request beside slow inline calls ends as `unknown`

**Found by** a model tester, from the lead of another.

**Symptom.** A session keeps 32 inline calls of 700 us and one request of 4 MiB in flight, with a timeout of 1 s. Every such request ends as `timeout` and `unknown`. The release runs none either,
but refuses them as `not_executed`.

**Cause.** A server [no longer refuses its only transfer](bug-only-transfer-refused.md). The transfer is probably slow because each of its round trips waits behind 22 ms of handlers; that was not isolated.

**Why it is open.** No fix was tried. A refusal in the last eighth of the timeout would restore `not_executed`, but the transfer would still lack its share.

**Test.** `KnownIssueTransferShareTest.LargeRequestBesideSlowInlineCallsSucceedsOrIsRefused`, an expected failure.
