# Payments: the gateway accepted a journal that it had not compared

**Found by** a model tester.

**How it showed.** A gateway without receipts ran with `--accept-journals`. A shard failed between its digest and its `InitializeShard`, and returned on a backup. A confirmed debit of
700 was lost, and an overdraft was confirmed. A test showed the same at the upgrade, if the shard returned before the gateway's `InitializeShard`.

**Cause.** A passed comparison was a property of the shard's index. The gateway stored a marker, and then took the first receipt of whichever process answered.

**Invariant.** All calls of one comparison, `InitializeShard` included, reach the same process of a shard. A process's journal only grows.

**Fix.** The first summary names the process, each later call sends that id back, and any other process refuses it. For a journal that already has the shard count, the gateway stores no
marker, and takes its first receipt only from that `InitializeShard`.

**Cost.** One field and one metadata entry. After a lost answer the gateway compares again, so it needs every shard again, and after its own crash the flag.

**Tests.** `PaymentsShardTest.GatewayDetectsAJournalThatIsReplacedAfterTheComparison` and `PaymentsUpgradeTest.JournalThatIsReplacedAfterTheComparisonIsNotRecorded`.

**Rejected.** Storing the summary's receipt instead of the marker: a journal without a shard count gives none, so the upgrade would have stayed open.
