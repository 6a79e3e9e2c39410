# The probe spacing of sparse connections delays a failover

Found by a model tester. A regression of 2ef64a3.

**Symptom.** A server has 1,000 other connections. Clients with 5 calls/s reach its standby 1.0 to 1.7 s after its crash, against 0.4 to 0.6 s before.
If only their flows are dropped, 11 to 17 calls of eight clients time out, against none. A connection with 5,000 calls/s on a path of 2 ms takes 1 s too, if it was idle before that load.

**Cause.** `handle_silence` advances a route search by one step per probe, and `compute_sparse_backoff` puts up to 250 ms between probes.
`record_packet` lowers `exchange_interval_` only when no packet is in flight, so a connection whose calls overlap stays sparse.

**Tests.** `SparseConnectionFailsOverInTime` and `BusyConnectionFailsOverInTimeAfterAnIdlePeriod`.

**Fix.** The probe spacing of 2ef64a3 is undone.
