# Ledger: a distant replica of the first release did not stop a replacement

**Found by** a model tester.

**How it showed.** A named backup of 5f3382d paused for 12 s, and then polled over a round trip of 100 ms. The replacement of its primary, which lacked its flags, kept confirming calls on a new ledger.

**Cause.** The guard needed three handshakes within 200 ms, and that replica makes one per round trip. Until 08df906, repeated HELLOs supplied the rest.

**Fix.** It counts the handshakes of the last 1.6 s, which covers three polls at their timeout of 500 ms.

**Tests.** `ReplicationReplacement.DistantNamedReplicaOfTheFirstReleaseStopsItAgain`.

**Cost.** Three stray calls within 1.6 s stop an unnamed server for 10 s, if a caller also expected a name during its start.
