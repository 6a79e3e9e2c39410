# A rotation reconnected idle clients, which filled `max_connections`

**Found by** a model tester, as a regression of the [rotation without a pause](rotation-stalls-calls.md). Ten idle clients applied step 2, and the only
active one was refused.

**Cause.** A connection got a successor even if the server had expired it long ago.

**Fix.** A connection without calls closes if it has had no ack for half of the server's `idle_timeout`. A successor whose key search reaches the key of its
predecessor stops, so reloading an unchanged file keeps no idle connection alive either.

**Cost.** The next call of such a connection waits for a handshake, also if the server had not expired it yet.

**Tests.** `SuccessionTest.RotationDoesNotReopenAnExpiredConnection` and `ConnectionStaysIfTheServerRejectsEveryEarlierKey`.
