# Refusals of long requests starved and failed requests of a few kilobytes

**Found by** the lead developer, a model, in the [record of a missed recovery](stalled-transfer-prolongs-overload.md): retried calls of 3,000 bytes took 3.3 s.

**Cause.** All large requests of a connection shared one backoff, although the server's backlog refuses only those over 66 KiB. Once short transfers had
overtaken 264 KiB, each attempt went to the long one, whose few bytes per attempt never used up its turn. After eight refusals the short ones failed unsent.

**Fix.** Short and long requests have separate backoff states.

**Test.** `RefusedLongRequestsFailNoShortRequest`: 12 failures before, none after.
