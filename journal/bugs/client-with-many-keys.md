# A client with many keys got a false `authentication_failed`

**Found by** a model tester. With one key per service, calls failed from about the 29th key of the file on.

**Cause.** After a rejection, the next key waited for the HELLO's backoff of up to 48 ms. A handshake ends when no call waits, and the next
one started at the first key again. A single rejection made the timeout say that the server accepts no key.

**Fix.** A rejection of the current key sends the next HELLO at once, until every key has been tried. The peer keeps the position until
`set_credentials`. A timeout is `authentication_failed` only after every key was rejected.

Sending a HELLO for every key at once would save round trips, but the first WELCOME could be for a key that a rotation is about to drop.

**Cost.** One round trip per rejected key. A peer that once needed a later key keeps it across reconnections.

**Tests.** `ManyKeysTest.ClientWithOneKeyPerServiceConnectsWithItsLastKey` and `ManyKeysTest.NextCallContinuesTheSearchForAKey`.
