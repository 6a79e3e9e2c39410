# A store that was created anew could change the shard count

**Found** by a model tester, with the script `shard-count-changes-after-store-loss`. The operator repeated `cluster create` with two of three `--shard` options. Both shards recovered and were healthy, and 70 of 100 queries went to a shard without their key.

**Cause.** A directory stored its cluster id and shard index, but not the count.

**Fix.** A replica that has read its own record creates an empty file whose name has the cluster id and the count. It stops at the start if the record has another count. A running replica refuses such a recovery, and the tool refuses a new record at whose address another shard answers. The log's format is fixed, and the previous release ignores the file. An empty file needs no checksum and cannot be torn.

**Not chosen.** The service's name is not stored. It does not decide where a key belongs.

**Limit.** A directory gets the file at its first start with this release on its own record. Before that, nothing on it says the count.

**Tests.** `DirectoryRejectsAnotherShardCount` and `RunningReplicaRefusesARecordWithAnotherShardCount` in `consensus_test`, and `RecordWithAnotherShardCountIsRefused` in `operations_test`.
