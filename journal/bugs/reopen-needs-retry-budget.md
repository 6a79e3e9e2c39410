# Reopening a stream failed once the retry budget was spent

**Found by** a model tester. After other calls to the server had used up the budget, `open_stream` failed with "the earlier stream with this name has
ended; open again".

**Cause.** The [wait for the earlier handler](reopen-does-not-wait.md) ends with a refusal, and left the second opening to the writer's retrying session.

**Fix.** The writer recognizes that refusal and opens again by itself, within `timeout`. Each such refusal follows the end of a stream, so it cannot multiply load.

**Cost.** None.

**Test.** `StreamTest.ReopeningNeedsNoRetryBudget`.
