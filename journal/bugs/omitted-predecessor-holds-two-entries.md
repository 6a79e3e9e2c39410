# After a lost HELLO, one connection held two entries of `max_connections`

**Found by** a model tester, as a regression of 3f4991f.

**Symptom.** A client with 64 connections rotated its key during a partition, and reconnected under loss. A server with a limit of 128 then refused
some of the 64 connections of a second client, as `server_overloaded` and `not_executed`.

**Cause.** `run_handshake` took one unanswered HELLO beside an answered route probe for a blocked thread, and omitted the predecessor from the next HELLO.
A server with room gave that connection an entry of its own, and the abandoned one kept its entry until it expired.

**Fix.** Only a server of f66760e needs that omission: later ones pass a HELLO from a blocked socket to another after 50 ms. The client now omits only a predecessor
whose WELCOME lacked feature `0x08`. At 20% loss, the second client had 2 refusals before, and none with this server or that of 5f3382d.
After a rotation, 32 connections left a blocked thread in 0.12 s with this server, 0.17 s with 5f3382d and 1.16 s with f66760e.

**Cost.** None.

**Test.** `AbandonedConnectionTest.LostHelloTakesNoSecondEntry`. `HandshakeLeavesItsBlockedThread` and `HandshakeWaitsForItsBlockedThreadIfTheServerIsFull` model a server of f66760e,
so their WELCOME now has no features. Their assertions are unchanged.

**Still open** with a server of f66760e: `LostHelloTakesNoSecondEntryOfTheFirstRelease`. Its client cannot tell a lost HELLO from a blocked thread.
Not tried: waiting for several unanswered HELLOs, which would only make it rarer and would delay leaving that thread.
