# The documented epoch check let an old primary end the new one's stream

**Found by** a model tester. The manual said to check an epoch in the acceptor. Each refused opening of a deposed primary ended the current
stream, 45 times in 5 s.

**Cause.** An opening ends the earlier stream before the acceptor runs. That order is what lets the acceptor state a start position, and
programs may rely on the earlier handler being destroyed by then. So the recipe was wrong.

**Fix.** The manual puts the check in the interceptor, which runs first, and repeats it in the acceptor. The library is unchanged, so a
program with the old recipe keeps the symptom until it moves its check.

**Test.** `StreamTest.OpenThatTheInterceptorRefusesDoesNotEndTheCurrentStream`.
