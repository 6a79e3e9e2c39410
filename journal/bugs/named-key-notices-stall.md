# The first named key stalled a server, and its flag came too late

**Found by** a model tester, in [the fix for an old identity](old-identity-after-key-change.md).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A server with 100,000 connections got its first named key, and failed 1.5 to 2 s of calls | It sent four rounds of notices to all clients without reading its socket | 16 notices per 0.5 ms | `SuccessionTest.NoticesOfAFirstNamedKeyArePaced` |
| An `Endpoint` that changed its unnamed keys just after a WELCOME kept its old identity | The lack of an ack counted as an ack without the flag | The server may have names until its first ack | `IdentityChangeTest.EndpointWithUnnamedKeysChangesItsIdentityBeforeTheFirstAck` |

Both scripts pass now.

**Cost.** The last of 100,000 idle clients of a socket learns of the name after about 3 s. If it changes its unnamed keys before that, it keeps its identity for one handshake.
