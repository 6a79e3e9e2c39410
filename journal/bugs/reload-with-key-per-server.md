# With one key per server, `set_credentials` failed calls

**Found by** a model tester. A client with one key for each of 400 servers appended a key, and thousands of its calls timed out.

**Cause.** Each connection under a later key gets a successor, which tried the earlier keys in one round trip each, 80,000 in all. After 0.5 s `set_credentials` has to
return, and retired the working connections, so their calls waited for the search.

**Fix.** The search skips every key in the [ranges that the server has rejected](key-check-storm.md). It takes at most one round trip per key of the server.

**Cost.** None beyond that protocol change.

**Test.** `KeyPerServerTest.AddedKeyFailsNoCall`.

**Still open.** The search is sequential, so it stays slow if the server has many keys too, or runs an earlier release:
`AddedKeyFailsNoCallToAServerWithManyKeys`. Keeping the old connection beyond 0.5 s could run a call under an identity that the new keys do not give.
Searching in rounds, as the key check does, was not tried.
