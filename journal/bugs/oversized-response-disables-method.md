# One oversized response made a method refuse every call

**Found by** a model tester, in the fix for [discarded responses](discarded-response.md), before its release. After one `response_too_large` of 500 MB, calls with responses of 32 B were
refused for as long as other traffic used a sixteenth of the server's memory.

**Cause.** That size became the method's estimate, which only a call that runs can lower.

**Fix.** A response over `max_message_bytes` is never stored, so it does not count.

**Limit.** With a `max_message_bytes` close to `max_server_memory_bytes`, a legal response still has this effect until the server is nearly empty.

**Test.** `ResponseAdmissionTest.ResponseOverTheMessageLimitRefusesNoLaterCall`.
