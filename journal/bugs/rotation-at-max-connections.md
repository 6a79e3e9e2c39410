# A rotation at `max_connections` failed calls on a server with several threads

**Found by** a model tester. With 200 connections and 100 per thread, a few calls per 25 rotations failed with `server_overloaded`.

**Cause.** An idle connection closed before its successor's HELLO, so another connection could take its entry. The limit is divided among
the sockets, and a full one refused the HELLO although another had room.

**Fix.** The old connection now [stays until its successor is ready](rotation-stalls-calls.md), so it keeps the entry. A full socket
passes a HELLO on to one with room, which also covers clients of earlier releases. When a socket tells the others whether it has
room, it does not count a connection whose successor is confirmed. Counting those still failed two calls in 25 rotations. Leaving out every
replaced connection gave its entry to another client, beyond the limit.

**Cost.** A HELLO may pass through a further socket's inbox.

**Test.** `RotationTest.RotationsAtMaxConnectionsOfSeveralThreadsFailNoCall`.
