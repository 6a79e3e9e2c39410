# Calls had the old identity after `set_credentials`

**Found by** a model tester, as a regression of the [rotation without a pause](bug-rotation-stalls-calls.md). A client put a key of another
identity first, and kept its old key. Its next call ran under the old identity in 60 of 60 runs.

**Cause.** The old connection takes calls until its successor is ready. That *key overlap* assumed that both keys are one identity, which
only the server knows. A handshake that was in progress at the change also completed under the old key, and kept it.

**Fix.** `set_credentials` of a `Client` or `Server` returns only after the overlap, and ends it after 0.5 s. An `Endpoint` cannot wait, so it
has an overlap only if the names of its own keys stay the same. A WELCOME for a key from before the change repeats the handshake.

**Open.** An `Endpoint` whose keys have no names, or other names than at the server, keeps its old identity for the two round trips of the overlap.
Having no overlap for unnamed keys would bring back the failed calls of a rotation in the common case of one unnamed cluster key. A flag in the
WELCOME would be stale, because the server gets the new key later.

**Cost.** `set_credentials` takes two round trips and at least 0.5 ms, or 0.5 s if a connected server is dead. An `Endpoint` that changes its
names delays its calls by a handshake, as the previous release did.

**Tests.** `ClientKeyChangeTest.NextCallHasTheNewIdentity`, `IdentityChangeTest.NextCallHasTheIdentityOfTheNewFirstKey` and
`HandshakeInProgressDoesNotKeepTheOldKey`. `KnownIssueIdentityChangeTest.EndpointWithUnnamedKeysChangesItsIdentityAtOnce` shows the open case.
