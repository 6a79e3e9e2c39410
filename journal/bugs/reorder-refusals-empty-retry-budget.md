# Refusals at `max_reorder_bytes` emptied the retry budget

**Found by** a model tester, as a lead. In a simulation with 2% loss and no reorder buffer, three `unavailable` refusals after 10,000 messages broke the stream.

**Cause.** The stream's retrying session repeated each refused chunk, although the writer [does that itself](reorder-limit-breaks-stream.md). Those attempts
spent the budget that all retrying sessions to the server share.

**Fix.** A chunk that may overtake another has `StreamRole::kLaterChunk`. No retrying session repeats it after `server_overloaded` or `queue_full`.
The writer sends it again once it is the oldest, and counts that in `calls_retried`.

**Cost.** Refused chunks are repeated one per round trip, which they were before only after the budget or the attempts had run out.

**Test.** `StreamTest.RefusalsAtTheReorderLimitLeaveTheRetryBudget`.
