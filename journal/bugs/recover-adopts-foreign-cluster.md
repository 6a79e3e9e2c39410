# A recovery adopted another cluster's directory

**Found** by a model tester, with the script `recover-adopts-foreign-cluster`. The store was created anew, and one replica restarted with a wrong path. `recover` called that directory the best copy and wrote its cluster id, after which the shard's own directories were refused for ever.

**Cause.** A status had no cluster id, so the tool compared positions across clusters. The id could change only in a record of epoch 0.

**Fix.** The status has the id, and the tool refuses while the copies differ in it. If only the foreign directory answers, it can still be adopted; but a record with one member has committed nothing, so a later recovery may change its id again. `status` no longer takes a shard's epoch from a foreign replica.

**Limit.** A replica of the previous release states no id, and is not compared.

**Tests.** `ForeignDirectoryTest` in `consensus_test`.
