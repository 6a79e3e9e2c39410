# `recover` said that a shard needs no recovery just after the store was lost

**Found** by a model tester, with the script `recover-denies-a-lost-record`.

**How it showed.** A script created the service again, or restored etcd, and ran `recover` at once. The tool or the primary answered that the record is current. The shard was left without failover.

**Cause.** Both relied on the primary's last read of the store, which is up to 1 s old, and more with over 100 shards.

**Fix.** The tool reads the record again after the statuses, and compares it and its store id with what the best copy knows. Its first read would not do, because the primary writes a record every second. The result also keeps
an outdated record from proving that no later primary has served. Each request for a recovery makes the replica read the store, and the tool repeats a refused one for up to 5 s if it has seen the loss itself.

**Cost.** One more read of the store. A final refusal of such a request takes 5 s.

**Tests.** `ToolNoticesALostOrRestoredStoreBeforeThePrimary` in `consensus_test`, and `RecoverSucceedsImmediatelyAfterTheLossOfTheStore` in `operations_test`.
