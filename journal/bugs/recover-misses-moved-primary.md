# Status and recover missed a primary at a new address

**Found** by a model tester, with the script `recover-misses-moved-primary`. After a restore from before one `shard replace`, `status` reported a serving shard as down, and the backup that `recover` chose refused it. Failover could not be restored.

**Cause.** The tool asked only the restored record's addresses.

**Fix.** It [follows the addresses that replicas report](recover-overwrites-moved-shard.md), and marks those that the record lacks. It follows none while the primary's record is current, so a former member that still runs does not make a shard `degraded`.

**Tests.** `ToolFindsThePrimaryAtAnAddressThatTheStoreHasLost` in `consensus_test`, and `RecoverFindsAPrimaryThatTheRestoredRecordLacks` in `operations_test`.
