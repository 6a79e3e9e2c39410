# Streams of large messages got small calls to their server refused

**Found by** a model tester, as a regression of b4f260e. Beside 100 streams of 4 MB messages, 46 to 68% of another session's calls of 64 bytes ended as `queue_full`.

**Cause.** Each stream's oldest chunk is admitted beyond `max_queued_bytes`. That commit counted those chunks against every call to the same server.

**Fix.** They count only against large requests.

**Test.** `QueuedStreamTest.OldestMessagesLeaveSpaceForSmallCalls`.
