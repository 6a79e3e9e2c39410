# A new session ignored its own lookup

**Found by** a model tester, by reading. After a DNS record changed, a new session to that host name sent its calls to the old address for up to 15 s, although
`open_session` had just resolved the new one.

**Cause.** Peers are found by the text of the name. The session joined the existing peer, with its addresses and its connection, and its own lookup was dropped.

**Fix.** If the session's lookup lacks the address that the peer uses, the session gets [another peer](dns-subset-repeats-handshakes.md). The old peer follows at its next background lookup.
Copying the addresses into the old peer was rejected: a `ServerName` may have been resolved long ago, and a new peer verifies its first server with a fresh lookup.

**Cost.** If a DNS server returns a different subset each time, sessions that are opened by text share fewer connections. Sessions with one `ServerName` share as before.

**Test.** `VerificationTest.NewSessionUsesItsOwnLookup`.
