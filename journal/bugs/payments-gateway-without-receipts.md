# Payments: a gateway without its receipts accepted any journal

**Found by** a model tester.

**How it showed.** A gateway started without its receipt directory, and `--shards` named a former primary or a process on an old backup. It confirmed an overdraft.

**Cause.** A missing receipt counted as a first start, although the shard's journal was initialized.

**Fix.** The gateway uses a shard only if it has stored a receipt of it, or began its initialization, which it marks in the receipt file first. `--accept-journals` overrides that, as
`--force-primary` does for a shard. A second gateway that starts later is refused in the same way.

**Cost.** A gateway that has lost its disk serves nothing until an operator passes the flag.

**Tests.** `GatewayWithoutReceiptsDetectsAnOldJournal`, `GatewayWithoutReceiptsDetectsAnOldPromotion`, `GatewayWithoutReceiptsDetectsAnOldPrimary` and `GatewayNeedsToAcceptJournalsOnlyOnce`. Other tests that delete the receipts
pass the flag, so they still exercise the shards' own checks. So does the last step of `RestartedGatewayDetectsAnOldJournal`.

**Later.** The flag [now compares the journals](payments-accepted-journal-not-compared.md). That file also has the cases that stay open.
