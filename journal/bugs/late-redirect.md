# A late redirect overrode a newer choice of server

**Found by** a model tester. A paused server answered a call with a redirect to B after the application had called `set_addresses({C})`. All 30 later calls ran on B and returned `ok`.
The redirect also moved the endpoint's other redirected sessions, streams included. Reading showed that it also overrode the redirect of a later attempt.

**Cause.** Redirects were applied in their order of arrival, without regard to the attempt that they answered.

**Fix.** Each attempt records its start time and a process-wide count of name changes. A redirect moves nothing if its name has changed since, or if a later attempt was redirected.
Only `set_addresses` counts as a change; counting lookups too [caused a regression](dns-subset-ends-redirect.md). The count is process-wide so that an attempt can read it
without its name. It rises only after the endpoints are notified, so an attempt with the new count cannot go to the old address.

**Cost.** One atomic load and a 16-byte store per attempt of a retrying session. A call that was submitted before the change, and is redirected by the new server, needs one more attempt.

**Tests.** `RedirectTest.LateRedirectDoesNotOverrideSetAddresses`, `LateRedirectMovesNoOtherSession` and `LateRedirectDoesNotOverrideThatOfALaterAttempt`.
