# A server with many keys signed RESETs with a key that the client lacked

**Found by** a model tester. With one key per client and 100 clients, the first call after `idle_timeout` took about 370 ms, or timed out, on a quarter to 70% of the connections.

**Cause.** A data datagram names only one byte of its key id. The choice among N keys changed once per N packet numbers: for N consecutive probes the
server ignored the hint, or preferred the wrong one of two keys that matched it.

**Fix.** Successive packet numbers take the matching keys in turn. Every fourth takes the next of all keys, for a client whose key was retired.

**Test.** `ManyKeysTest.ClientOfAServerWithOneKeyPerClientReconnectsAtOnce`.
