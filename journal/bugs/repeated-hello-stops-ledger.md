# The repeated HELLOs of one call stop a ledger

**Found by** a model tester. A caller expected a service name while an unnamed single ledger started. Once it served, one `crpc ping --service other --count 1`
met a server pause of 100 ms. The ledger then refused about 10,300 calls of another client, for 10 s.

**Cause.** `apps/ledger/replication/standalone_guard.h:52` requires three handshakes, but `wrong_service_handshakes` counts each retransmitted HELLO
(`src/core/server/connection_table.cc:92`). One handshake sends its third within 9 ms.

**Fix.** Each socket remembers the nonces of its last 8 such handshakes, and counts each once.

**Cost.** 128 bytes for each socket. More than 8 interleaved handshakes may still be counted repeatedly.

**Test.** `ReplicationReplacement.RepeatedHellosOfOneCallDoNotStopIt`.
