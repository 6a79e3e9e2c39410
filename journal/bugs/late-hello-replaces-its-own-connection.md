# A late copy of a HELLO exceeded `max_connections`

**Found by** the simulator, with seeds 890009620 and 890074193, as a regression of 79b145d.

**Symptom.** A full server with one replaced connection had two connections beyond its limit. On real processes, a proxy that repeated one HELLO raised `server_connections`
from 3 to 4 at a limit of 2.

**Cause.** A HELLO that names a replaced connection takes over the entry of that one's successor. A duplicate or a replay of the successor's own HELLO did so too,
although no client was replacing the successor.

**Fix.** The server drops a HELLO with the client connection id of a confirmed successor of its predecessor. That handshake is complete, so nobody awaits an answer.

**The checker had a separate mistake,** which seed 927018849 showed. It allowed one replaced connection per named predecessor, although a second handshake that names the same one
replaces its confirmed successor, as `EntryPassesThroughSeveralSuccessorsWithoutAnAck` requires. It now allows one more only for each further handshake, and only if as many have sent data.
The bound of twice `max_connections` is unchanged, and both seeds above still fail without the fix.

**Cost.** One table lookup per replaced connection in the chain.

**Tests.** `SuccessionTest.LateCopyOfAHelloDoesNotReplaceItsOwnConnection` and `SimulationRegressionTest.LateCopyOfAHelloStaysWithinMaxConnections`.
