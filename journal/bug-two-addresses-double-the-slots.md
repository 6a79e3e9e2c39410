# Open: two addresses of one server double a session's slots

**Found by** the model that built [balancing](balancing.md).

**Symptom.** A balanced session with 4 slots has 8 calls on a server that its name lists under two addresses, as a dual-stack host name does. Promise 3 allows 4 on each server.
By the code, a session with the default policy can do the same with its retries, and while it avoids a failing address.

The server's limits hold: it sees two connections, as from two clients. The session only gets two shares of what the server divides by connection.

**Cause.** `AddressBalancer` has one member session for each address, and each member counts its slots by itself.

**Not built.** Ranking a member last once its server's incarnation equals another's comes too late: the calls that were queued during the handshake leave when it ends. It would also keep a retry from the
second path to that server. Members with equal incarnations must share one `SlotUsage`, and a freed slot must wake each of them, which changes the path of every small call.

**Test.** `KnownIssueServerAliasTest.TwoAddressesOfOneServerShareTheSlotsOfASession`.

`crpc-simulate --routing` now balances some sessions on every third seed, and 6,000 fresh seeds pass. It checks promises 1 and 2; the simulator that checks slots on the wire opens no balanced session.
