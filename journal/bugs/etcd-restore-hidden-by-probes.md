# Health probes hid the restore of an etcd snapshot

**Found** by a model tester, with the script `etcd-restore-hidden-by-probes`. A stopped service was backed up with `cp -a` and `etcdctl`, ran on, and was restored. After 120 requests for etcd's `/health`, the shard started
by itself with 701 of 2,699 confirmed updates.

**Cause.** A restored etcd is recognized by its low Raft index, and in etcd 3.4 each probe adds an entry. That evidence was the only one: the restored record had a final commit position, which let three copies start.

**Fix.** Two or more copied directories always need `crpc shard recover`, so the evidence is in the directories, where it lasts. The final flag is no longer set or read. It stays in the record, because a swap compares every byte.

The store's check is also stricter. Each revision takes a Raft entry, so the index must have grown by at least the revisions since `/crpc/.identity` was written. Writes of other programs raise both, and no longer hide a restore.

**Cost.** Moving all directories of a stopped shard by copying takes one more command.

**What remains.** Entries without a revision, such as those probes, can still hide the restore from a shard that has no directory left. That is then a [rollback of the store](../restored-backups.md#rollbacks-of-whole-disks).
I found nothing else that etcd keeps across a restart and drops in a restore: keys, leases and alarms survive both, and member ids are a hash of the flags. A new cluster token would do, but only if the operator remembers it.

**Tests.** `CopiesAllowNoColdStartOnARolledBackStoreWithTheFinalFlag` and `OriginalsStartOnARecordWithTheFinalFlag` in `consensus_test`, and `WritesOfOtherProgramsHideNoRestore` in `operations_test`.
