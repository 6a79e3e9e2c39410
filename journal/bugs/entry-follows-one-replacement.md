# A server followed only one replacement of a connection

**Found by** a model tester, by reading. A model developer showed it in the simulation.

**Symptom.** A full server refused a client that had given up two confirmed successors whose acks were lost.

**Cause.** The HELLO named the original connection, and the lookup stopped at its first successor, which was replaced too.

**Fix.** The lookup follows `replacement_ids_` to its end.

**Cost.** Two hash lookups per replaced connection in the chain.

**Tests.** `ReplacementChainTest.EntryPassesThroughSeveralSuccessorsWithoutAnAck`.
