# A change of DNS ended a healthy stream

**Found by** a model tester, as a lead. Within 10 s of a record that named another server, the stream ended with `session_reset`, as in the previous
release. A record that only added an address did not end it.

**Cause.** A session leaves an address that its host name no longer lists, and a stream never continues on another server.

**Not changed.** The manual lists this ending, and now names DNS as a cause. Keeping the stream on a removed server would replicate to it for as
long as it lives, while the session's calls go elsewhere. A client [cannot tell](dns-subset-ends-redirect.md) a new record from a subset of the old
one, so a DNS server that answers with subsets can end streams too. The writer then reopens the stream by its name.
