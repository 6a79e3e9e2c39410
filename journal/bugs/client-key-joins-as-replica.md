# A process with only a client's key joined a shard

**Found by** a model tester, with the script `client-key-joins-as-replica`.

**Symptom.** A process with a gateway's key listened at a stopped replica's address. It got the snapshot and the log, and counted toward the majority.

**Cause.** Only the callee checked the identity. A replica's outgoing connections offered all of its keys, which include those of its callers, and used the first that the peer had.

**Fix.** A peer has a `KeyScope`. The sessions between replicas offer, and accept a proof of, only the keys with the name of the first. That holds for the handshake and for a later key change.

Giving the log thread's endpoint fewer keys was not enough: the server's threads send snapshots and large entries, and must accept every key. Restricting all their outgoing connections would have broken an
application that calls another service from a handler.

**Cost.** None on the data path. Replicas that shared only a key of another name than their first no longer connect; the callee refused those calls before, unless that name was in `operator_identities`.

**Tests.** `ReplicaKeyTest.*`. The third failed before too: during a rotation, a replica preferred a client's key that was listed before the old key, and was denied.
