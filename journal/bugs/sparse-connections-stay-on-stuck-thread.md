# Sparse connections stay on the socket of a blocked handler

Found by a model tester. A regression of 2ef64a3.

**Symptom.** 48 clients make 4 calls/s each, and a handler blocks one of two server threads. The six clients of its socket fail their calls for 16 to 29 s.
Before, each lost only its transmitted call.

**Cause.** `handle_silence` finds a stuck thread once three successive probes see an answer of the route search. Each round, every 250 to 500 ms, discards the answers, which resets that count.
`compute_sparse_backoff` puts up to 250 ms between probes, so a round rarely has enough of them.
The spacing of 1 ms per silent connection of an endpoint probably does the same: with 125 of those, 5f3382d takes up to 5 s.

**Test.** `SparseConnectionsLeaveABlockedSocket`.

**Fix.** The probe spacing of 2ef64a3 is undone.
