# One damaged record kept the replicas of every shard from starting

**Found by** a model tester, with the script `damaged-record-blocks-all-shards`. One changed byte also broke `status`, `transfer` and `recover` for all shards.

**Cause.** A listing failed as a whole at the first record that did not decode.

**Fix.** A listing omits that record, as if it were missing, and fails only if no record is left. Reading or writing the record itself still fails with its name.

**Not changed.** The tester suggested that `cluster create` should fill any gap. It refuses that on purpose: a shard in memory whose replicas have restarted would start empty, under the id that its clients know.
The remedy is an earlier copy of the record, or that for a lost store.

**Tests.** `DirectoryStoreTest.ListingOmitsADamagedRecordUnlessItHasNoOther` and `EtcdStore.ListingOmitsADamagedRecord`.
