# A client named an abandoned connection after it had reconnected

**Found by** a model tester, by reading. A model developer showed it in the simulation.

**Symptom.** A full server refused a rotating client whose current connection had no ack yet.

**Cause.** `Peer::abandoned_connection` outlived the reconnection, and outranked the connection that held the entry.

**Fix.** An ack on the current connection to that address clears it.

**Cost.** One comparison per new ack.

**Tests.** `ReplacementChainTest.AbandonedConnectionIsNotNamedAfterAReconnection`.
