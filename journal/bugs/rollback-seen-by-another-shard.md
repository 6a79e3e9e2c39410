# A shard started from a rolled-back record that another shard had seen replaced

**Found** by a model that reviewed the argument for a known issue. It compared only a shard's own replicas and the store.

**Cause.** A replica read only its own shard's record, so what other shards could have known about a rollback of the store was never used.

**Fix and cost.** Each replica is a witness for three other shards. [Noticing restored backups](../restored-backups.md#closed-if-another-shard-survives-a-witness) has the options, the cost and what remains.

**Tests.** `WitnessTest` in `consensus_test`, and `ReplicaOfAnotherShardStopsAShardThatStartsFromARolledBackRecord` in `operations_test`.
