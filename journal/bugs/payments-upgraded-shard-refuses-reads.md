# Payments: an upgraded shard refused every call until shard 0 was upgraded

**Found by** a model tester. The refused reads were a regression of 07bf5ee.

**How it showed.** Shard 1 and the gateway were upgraded while shard 0 ran 5f3382d. Shard 1 moved no money, and refused reads with "no gateway has called".

**Cause.** The gateway initialized a shard only after shard 0, which has no `InitializeShard` in 5f3382d. An uninitialized journal was readable only under a
gateway of 5f3382d.

**Fix.** While shard 0 is down or not upgraded, the gateway's `ListPendingTransfers` makes an
uninitialized journal readable, after the receipt checks and the start delay that `InitializeShard` would pass.

**Rejected.** Initializing the others while shard 0 is down: it may have recorded another count, and a recorded count never changes. So a shard's first transfer
after its upgrade still waits for one answer of shard 0.

**Failed attempt.** Initializing the others if shard 0 answers `kUnknownMethod` [recorded two shard counts](payments-upgrade-records-two-shard-counts.md), and was undone.

**Cost.** None. An upgraded shard still moves no money until shard 0 is upgraded.

**Tests.** `PaymentsUpgradeTest.ShardAnswersReadsAndDelaysTransfersUntilShardZeroIsUpgraded` and `ShardAnswersReadsWhileShardZeroIsDown`.
`BackupFromBeforeTheUpgradeAnswersNoReadWhileShardZeroIsDown` checks that the fix allows no stale read.

**Later.** Reads during an upgrade could be stale, so [they are refused now](payments-read-before-comparison.md).
