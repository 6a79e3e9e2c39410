# With parallel connections, one blocked handler stopped all of a client's calls

**Found by** a model tester.

**Symptom.** A client had 8 parallel connections to a server, and sent a 4 KB request now and then. A handler blocked the socket of the
first connection for 8 s. No call of any session succeeded for 2 s, or for all 8 s if long calls kept the other connections open.

**Causes.**

- Only the first connection took large requests, and no connection took a queued call while one of those waited.
- The first connection retires once a route search has shown that the server answers. Each ack on another connection ended that search.

**Fix.** While the first connection is silent, the parallel ones take large requests too, and their acks do not end the search. The first
connection then retires after about 350 ms, as a lone one does.

**Cost.** During that silence, large requests on different connections are not ordered by priority.

**Test.** `ParallelConnectionsTest.BlockedFirstConnectionHoldsUpNoOtherAndIsReplaced`, which fails without either part.
