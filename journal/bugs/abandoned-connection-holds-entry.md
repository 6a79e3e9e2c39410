# A client that had given up its connection was refused by a full server

**Found by** a model reviewer, as a regression of [protocol 3](../handshake.md#key-changes).

**Symptom.** After a partition of over `give_up_timeout`, the server still had the client's old connection. At
`max_connections` it refused the new one for up to 34 s, until the old one expired. In version 0.1.0 the HELLO named it.

**Fix.** The client keeps the keys of its last such connection. When the same incarnation answers a handshake, with a
WELCOME or with the refusal, the client sends that connection's CLOSE, and ignores the first refusal. The wire format is
unchanged: the server sees a late packet.

The first version sent the CLOSE while it handled the answer. An endpoint that also serves can have an open reply then,
which seed 557002712 found among 30,000 (`CloseWaitsForTheOpenReplyOfTheSameEndpoint`).

| Option | Why not |
|---|---|
| A HELLO parameter that names the connection | It brings back a part of succession, and a server would have to check who may name one |
| The connection stays, and repeats CLOSE | It would probe a dead server for a minute, and its loss recovery refers to calls that have ended |
| The server evicts a silent connection of the same client | It cannot tell an abandoned connection from one whose outcomes the client still needs |

**Limits.** A client keeps one such connection for each server name. If the first CLOSE is lost, the queued calls are
refused once more.

**Tests.** `AbandonedConnectionTest`.
