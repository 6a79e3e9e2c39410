# A redirect's target that started late was never reached

**Found by** a model tester, as a regression of the [expiry of redirects](redirect-without-expiry.md). Without service names, a server redirected and exited, and its successor started over 1 s later.
The session had returned to the dead address, and stayed there.

**Cause.** The redirect expired although no address of the name answered.

**Fix.** With literal addresses, the session continues its handshake with the target, also without calls, until the target or an address of the name answers. The target's address is then as
trustworthy as [the name's own](unnamed-server-at-old-address.md). A refused handshake still lets the redirect expire.

With a host name the expiry stays, by design. Only a lookup tells unnamed servers apart there, and a late target looks like another shard that has taken its address. Calls fail as `not_executed`
until DNS lists the target. A service name avoids that.

**Cost.** An idle session repeats HELLOs and probes, with backoff, while the target and all addresses of its name are silent.

**Tests.** `RedirectTest.LateTargetIsReachedAfterTheRedirectingServerExits`. `TargetThatRefusedTheConnectionConfirmsNoLaterProcess`, `ReleasedSessionStopsConnectingToASilentTarget` and
`HostNameSessionWithoutAServiceNameCallsNoLateUnlistedProcess` guard its limits.
