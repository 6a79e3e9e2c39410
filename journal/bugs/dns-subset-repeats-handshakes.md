# Sessions shared no connection if DNS answered with subsets

**Found by** a model tester, as a regression of the [fix for a new session's lookup](new-session-old-lookup.md). 300 sessions that were opened by text made 253 handshakes instead of 1.

**Cause.** Only the newest peer of a name could be joined. Each lookup that lacked its address replaced it, although an older peer had a connection to an address in that lookup.

**Fix.** All peers of a name stay available. A session joins the newest whose address its own lookup has, and creates a peer only if there is none.
That no longer starts a lookup for the old peer, which another subset would move to another server.
Joining any peer whose lookup overlaps was rejected: a new session would again use an address that was just removed from the record.

**Cost.** A few connections instead of one: the 300 sessions made 6 handshakes with 8 of 16 records, and 4 with 3 of 6. With 1 of 8 they made 10 to 24, and 2 to 5 calls
reached their timeout of 100 ms, because each new peer needs two consecutive lookups with its address. Sessions that are opened with one `ServerName` share one peer.

**Test.** `VerificationTest.SessionsShareConnectionsIfLookupsReturnSubsets`.
