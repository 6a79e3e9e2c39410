# An overload of long responses fails the small calls of their method

**Found by** a model tester. 5f3382d has it too.

**Symptom.** Eight open calls for 4 MiB overloaded a link of 250 Mbit/s. About 90% of the calls for 256 B, to the same method and on the same connection, were refused as `server_overloaded`.

**Cause.** The server learns the size of a response only by running the handler. `AdmissionController::check_pull` therefore takes each call of the method to have its recent largest response.

**Why it is open.** No fix was built. To run such calls is to give up refusing an overload of long responses, whose calls would then execute and lose their responses. Telling the two apart needs a size from the caller, which the wire lacks.

**Test.** `KnownIssue.OverloadOfLongResponsesFailsNoSmallCallOfTheirMethod`, an expected failure.

**Closed** by [one estimate per session, and a memory rule without one](../response-size.md). Its tests are now regular ones.
