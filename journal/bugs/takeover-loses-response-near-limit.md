# A takeover replaced a legal response by `response_too_large`

**Found by** a model tester, with the script `takeover-loses-response-near-limit`.

**Symptom.** A response within 64 bytes of `max_message_bytes` was lost if the primary died while the call was in flight.

**Cause.** A resolution wraps its outcomes in one message with the same limit, and discarded one that did not fit.

**Fix.** The resolution marks such a response as withheld, and the client fetches it with a new method whose response is only the payload. A long error message is shortened instead of replaced. A lower limit for all
replicated calls would have broken calls that work.

**Cost.** One more log entry and run of Respond for each such call. A client or primary of release 0.2.0 still loses the response.

**Test.** `ShardedResolutionTest.ResponsesUpToMaxMessageBytesSurviveATakeover`.
