# On a retrying session, a failed `open_stream` exceeded its timeout

**Found by** a model developer, by reading. An unanswered opening ended `resolution_timeout` late.

**Cause and fix.** The application's retrying session awaited the call's resolution. The writer now cancels that wait 1 ms after the
timeout, as it does for its close call. It costs one timer per opening.

**Test.** `StreamTest.ResolutionTimeoutOfTheSessionDoesNotDelayAFailedOpening`.
