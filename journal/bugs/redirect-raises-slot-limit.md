# A redirect raised a default session's slots from 32 to 1,024

**Found by** a model tester. After a redirect, a default session had 1,024 calls in flight, and a crash of the new primary left 1,024 unknown outcomes.

**Cause.** `ClientSession::attach_session` overwrote the zeros in its options with the upper limits. `follow_redirect` opened its session with those
options, where they counted as explicit.

**Fix.** The upper limits have their own fields, and the options stay as the application gave them.

**Cost.** Two 4-byte fields per session.

**Test.** `RedirectTest.RedirectKeepsTheSlotLimit`.
