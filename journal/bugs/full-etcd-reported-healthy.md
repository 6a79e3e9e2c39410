# A shard was `healthy` while a full etcd rejected every write

**Found by** a model tester, with the script `full-etcd-reported-healthy`. The next crash of the primary was an outage.

**Cause.** Any successful read cleared the store's error, and a shard in memory writes nothing until it needs a takeover.

**Fix.** The reply to a read has a `write_error`, which the etcd store fills from the alarms in the Status that it already fetched. `RecordClient` also keeps the error of a failed swap until a swap succeeds,
the record changes, or 5 s pass. Both appear only in reports. In `get_error` they would block the swaps that clear them.

**Tests.** `EtcdStore.ReadReportsThatAFullStoreRejectsWrites`, `StoreErrorTest.FailedWritesAreReportedAlthoughReadsSucceed` and `AlarmIsReportedWithoutAWriteAndBlocksNoLaterTakeover`.
