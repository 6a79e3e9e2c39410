# On an ordered session, an idempotent retry waited for a down server

**Found by** a model tester (`idempotent-retry-waits-for-down-server`).

**Symptom.** The first address refused a call, and the retry went to the second, which had stopped. The call ended as `unknown` after its whole timeout, although the first server answered.

**Cause.** The retry runs on a member session with one address. Only the members of a balanced session asked the balancer for an alternative.

**Fix.** Every member asks. The first member of an ordered session always ranks as healthy, so it counts as an alternative only while its connection answers.

**Cost.** None.

**Test.** `IdempotentRetryTest.RetryReturnsFromADownServerToTheFirstAddress`.
