# A slow lookup skipped the address check

**Found by** a model tester. The release behaves the same.

**How it showed.** A process with the session's service name started at an address that the host name had lost, as a deposed primary does. If the lookup took 500 ms, calls ran there; at 240 ms none did.

**Cause.** `ServerVerifier` accepted a matching service name after 250 ms without the lookup's result.

**Fix.** That rule is deleted. Every session waits for the lookup, and one that hangs is overtaken by another after 1 s. A service name still substitutes for a lookup that has failed, as the first guarantee states.

The two released statements contradict each other: the guarantee requires the result, and the manual limited the wait to 250 ms. Until the result arrives, the client cannot tell a removed address from a kept one.
An earlier attempt therefore left the bug open. The guarantee is the one to keep, because the other costs only time.

**Cost.** After a server's restart, and for a first connection, calls of a named session wait as long as the resolver does. If no name server answers, that is the timeout of `getaddrinfo`, and calls end as `timeout` and `not_executed` meanwhile.
A connection to a process that was confirmed before is not affected.

**Tests.** `VerificationTest.NewProcessAtARemovedAddressGetsNoCall` and `HungLookupDoesNotBlockANamedSessionAfterALaterOne`. `HostNameTest.HungResolverBlocksOnlyANewServerWithoutAServiceName` asserted the deleted rule.
As `HungResolverBlocksANewServerUntilItAnswers`, it requires the refusal and then the answer.
