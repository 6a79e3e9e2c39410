# Payments: `--accept-journals` accepted a journal that the other shards refute

**Found by** a model tester.

**How it showed.** A gateway without receipts started with the flag, and `--shards` named a former primary or a process on a backup. It confirmed an overdraft, although another
shard had the credit of the lost debit.

**Cause.** The flag skipped every check.

**Invariant.** A gateway accepts its first receipt of a shard only after that shard's journal has matched all others. A loss takes both flags, as at the upgrade.

**Fix.** The flag now only admits an initialized shard to the existing comparison.

**Cost.** Such a gateway uses no shard without a receipt until every shard answers. Accepting a loss needs `--force-primary`, and needs it again whenever that shard's receipt is lost later.

**Tests.** `GatewayThatAcceptsJournalsDetectsAnOldJournal`, `GatewayThatAcceptsJournalsDetectsAnOldPromotion`, `GatewayThatAcceptsJournalsDetectsAnOldPrimary`,
`AcceptedLossOfAnInitializedJournalNeedsBothFlags` and `GatewayThatAcceptsJournalsWaitsForEveryShardAndCompletesPendingTransfers`. `Deployment::lose_gateway_disk` now skips the comparison,
so that its tests still exercise the shards' own checks. `RestartedGatewayDetectsAnOldJournal` follows the new procedure.

**Why no complete fix exists.** In history A, all processes stop at time t and restart. In history B they continue, a transfer is confirmed, and then the receipts and the source's journal
return to their state at t, or the receipts are lost in both histories and the gateway has the flag. A must be served.

- If both accounts are on one shard without a reachable standby, no other file has changed. Every process has the same files and flags in A and B, so B is served too.
  `KnownIssuePaymentsShardTest.GatewayThatAcceptsJournalsDetectsALossWithinOneShard`.
- If the credit is on another shard, only that shard can tell. A gateway with receipts serves the other shards while one is down, and a slow shard looks the same, so B is served whenever that
  shard answers late. `KnownIssuePaymentsShardTest.GatewayWithOldReceiptsDetectsAnOldJournal`.

**Not done.** In that last test the other shard does answer, so a comparison at every start would expose it. But each start would then need every shard, and would fail for good after one accepted loss.
