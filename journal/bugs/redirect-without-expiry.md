# A redirect confirmed any later process at its address

**Found by** a model tester, by reading. Without service names, a redirect vouched for the first process that answered at its address, however much later. If the target was
down, or the session was idle, that could be another shard, and no lookup checked it.

**Cause.** `RouteSelector` bound a redirect to an incarnation only in the handshake of the next call.

**Fix.** A session without a service name connects to the target at once, also without a call, and the redirect ends unless a server answers within 1 s
([longer for literal addresses](late-redirect-target.md)).
A lookup cannot check the target, because a redirect may name an address that the host name lacks.

**Cost.** One handshake that no call may use. If the target starts more than 1 s after the redirect, a session with a host name needs another redirect or a change of its name.
Within that second the address is as trustworthy as [a literal one](unnamed-server-at-old-address.md).

**Tests.** `RedirectTest.RedirectWithoutAServiceNameConfirmsNoLaterProcess`; `CallAfterAnIdlePeriodFollowsAnEarlierRedirect` guards the early handshake.
