# Calls had the old identity after `set_credentials`

**Found by** a model tester, as a regression of the [rotation without a pause](rotation-stalls-calls.md). A client put a key of another
identity first, and kept its old key. Its next call ran under the old identity in 60 of 60 runs.

**Cause.** The old connection takes calls until its successor is ready. That *key overlap* assumed that both keys are one identity, which
only the server knows. A handshake that was in progress at the change also completed under the old key, and kept it.

**Fix.** `set_credentials` of a `Client` or `Server` returns only after the overlap, and ends it after 0.5 s. An `Endpoint` cannot wait, so it
has an overlap only if the names of its own keys stay the same. A WELCOME for a key from before the change repeats the handshake.

**Second fix.** A model tester found that an `Endpoint` with unnamed keys still kept its old identity for two round trips. With the new feature `0x02`,
every ack says whether the server names any key. An `Endpoint` with an unnamed key has an overlap only with a server that has this feature and names none.
A server that gets its first name sends four acks to its idle clients.

| Rejected | Reason |
|---|---|
| No overlap for unnamed keys | It brings back the failed calls of a rotation in the common case of one unnamed cluster key. |
| A flag in the WELCOME | It is stale when the server gets the new key later. |
| A flag for "several identities" | It changes in the step just before the client's change, so it can be in flight. "Any name" changes once. |

**Remaining.** Equal names on the `Endpoint` are trusted. If a server gets its very first name and the `Endpoint` changes its key before any ack has
told it so, calls of the overlap have the empty identity.

**Cost.** `set_credentials` takes two round trips and at least 0.5 ms, or 0.5 s if a connected server is dead. An `Endpoint` that changes its
names delays its calls by a handshake, as the previous release did. So does one with unnamed keys whose server names its keys or has an earlier release.
Seven alternating runs of `crpc-bench-closed-loop --style raw` have a median of 1.86M calls/s before and after, and a worst run of 1.71M and 1.77M.

**Tests.** `ClientKeyChangeTest.NextCallHasTheNewIdentity`, `IdentityChangeTest.NextCallHasTheIdentityOfTheNewFirstKey` and
`HandshakeInProgressDoesNotKeepTheOldKey`. For the second fix, `EndpointWithUnnamedKeysChangesItsIdentityAtOnce` and `IdleEndpointLearnsThatItsServerHasNamedAKey`.
