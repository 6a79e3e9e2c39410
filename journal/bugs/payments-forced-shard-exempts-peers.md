# Payments: a forced shard exempted its peers from the comparison

**Found by** a model tester.

**How it showed.** During an upgrade, shard 0 continued on its standby's complete journal with `--force-primary`. The gateway then accepted an empty journal of shard 1, or a short `--shards`, and an account was debited twice.

**Cause.** The comparison skipped each pair with a forced member, whichever of the two lacked transfers. And one flag meant both a promotion and an accepted loss.

**Fix.** A loss needs `--accept-journals` at the gateway too, as it does after the upgrade. Even then, a shard that is not forced must have every transfer that the forced one has with it.

**Tests.** `PaymentsUpgradeTest.ForcedShardExemptsNoOtherJournal` and `ForcedShardAllowsNoShortShardList`. `ShortShardListIsNotRecordedBeforeShardZeroIsUpgraded` continues on a lost journal, so it now passes both flags.

**Cost.** One more flag for that procedure. With both, a summary has 8 bytes for each of the forced shard's transfers, so the message limit allows about two million.

**Rejected.** Comparing the numbers of transfers: under a wrong shard count, the smaller set need not be a subset.
