# A rollback dropped confirmed commands

**Found by** a model tester, with the script `rollback-skips-confirmed-commands`.

**Symptom.** After a rolling restart with the previous release, five confirmed refunds were gone, and the shard was healthy.

**Cause.** The replay gave a command of an unknown method to `apply_command`, which ignored it, and recorded an empty success. Checksums were compared only once
a second, so a quick rollout also hid a nonempty result.

**Fix.** Apply stops the replica at a command whose method it has not registered. A run without a connection states whether its primary had registered the
method, because `submit_command` needs no registration. A replica compares checksums as soon as it is first ready. [The procedure](../../docs/upgrades.md) is
new, and runs as printed.

That rule alone would let one early call of a new command stop both older backups. So each `PeerReport` lists the sender's methods, and the primary refuses a
command that a member lacks. A single member's list lapses after two rounds without a report, or a replica that has stopped at the command would block it for
the other two. [A later fix](restart-bypasses-method-check.md) limits that to methods that the log already has.

Rejected: stopping when no `dispatch_method` has matched, which one call could do to all three; putting that fact into the checksum, which a harmless
refactoring would change. An unregistered method of `submit_command` is therefore covered only by the checksum.

**Cost.** One comparison per command. A retired command must stay registered. A new command is refused until the last replica has it.

**Open.** A replica does not apply the commands that its snapshot covers, and crpc does not check their methods. A rollback after a checkpoint thus passes all three replicas, unless `read_snapshot` rejects the state.
The expected failure is `RollbackStopsAtACommandThatACheckpointCovers`.

**Tests.** `RollbackTest.*`, `ARestartedReplicaComparesAsSoonAsItIsReady`, and the process test `application_upgrades`.
