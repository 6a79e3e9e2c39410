# Payments: an upgrade recorded two shard counts, so a debit never got its credit

**Found by** a model tester. It was a regression of fcf8065, and is in no release.

**How it showed.** The upgraded gateway started with 2 of 3 shards, and shard 1 was upgraded before shard 0. Shard 1 recorded 2, and after the list was
corrected the others recorded 3. No list served all shards, and a debit of 500 stayed pending.

**Cause.** The gateway initialized other shards when shard 0 answered `kUnknownMethod`, so no single journal decided the count.

**Fix.** That rule is removed: the gateway initializes a shard only after shard 0 has accepted the same count. The other part of
[that change](payments-upgraded-shard-refuses-reads.md) stays, so the shard answers reads meanwhile.

**Rejected.** Moving money without recording a count: a wrong list would put transfers in the wrong journal. Asking shard 0: that of 5f3382d has no method
that checks a count.

**Cost.** As in 98e6d81, a shard that is upgraded from 5f3382d moves no money until shard 0 is upgraded. Its transfers wait, and then complete.

**Tests.** `PaymentsUpgradeTest.ShortShardListIsNotRecordedBeforeShardZeroIsUpgraded`. `ShardAnswersReadsAndDelaysTransfersUntilShardZeroIsUpgraded` replaces
`ShardsMoveMoneyBeforeShardZeroIsUpgraded`, which required the removed rule.
