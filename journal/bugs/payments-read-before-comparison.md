# Payments: an old journal answered reads before the comparison

**Found by** a model tester.

**How it showed.** A shard was upgraded on a backup while another was down, and reported -100 instead of -800.

**Cause.** Shards answered reads during an upgrade, although only the comparison can show that a journal of 5f3382d is old.

**Invariant.** A journal answers no read until it has recorded the shard count.

**Fix.** That rule replaces the exceptions for [such reads](payments-upgraded-shard-refuses-reads.md), for [the gateway's total](payments-gateway-total-waits-for-shard-zero.md),
for [an empty shard](payments-empty-shard-blocks-gateway-total.md), for [a mismatch](payments-mismatched-journal-answers-reads.md) and for
[a restarted standby](payments-uninitialized-primary-verifies-any-standby.md).

**Cost.** An upgraded shard answers no read until the gateway and every shard are upgraded. It already moved no money until then.

**Tests.** `PaymentsUpgradeTest.OldJournalAnswersNoReadBeforeTheComparison` and `UninitializedJournalAnswersNoReadUnderAGatewayOfTheFirstRelease`.

**Changed tests.** Those that required such a read cannot hold together with the first test, because an old journal equals a current one. Removed: `ShardAnswersReadsWhileShardZeroIsDown`,
`GatewayAnswersReadsWithAnEmptyUpgradedShard`, `GatewayVerifiesTheRestartedStandbyOfAnUninitializedPrimary` and `UninitializedJournalAnswersNoReadWithinTheStartDelay`.
`ShardRefusesReadsAndDelaysTransfersUntilShardZeroIsUpgraded` and `GatewayRefusesReadsBeforeShardZeroIsUpgraded` required the opposite before.
