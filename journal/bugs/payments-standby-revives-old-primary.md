# Payments: a reinstalled standby revived a primary that was deposed two promotions earlier

**Found by** a model tester.

**How it showed.** A was paused, and the shard failed over to B and then to C. B was reinstalled with an empty journal and `--standby-of` A. When A
resumed, it answered a stale total, and confirmed an overdraft for a gateway with the old `--shards`, although C polled B with epoch 2.

**Cause.** Only a primary [compared a caller's epoch](payments-polled-old-primary.md). A standby accepted the stream of its `--standby-of` at any epoch.

**Fix.** A standby keeps the highest epoch that it was shown. It ends and rejects the stream of a primary with a lower one, confirms no read of that
primary, and cannot be promoted while its own epoch is lower.

**Cost.** None on the data path.

**While C is cut off from B.** The epoch is in memory, and an empty journal has none, so A and B look like a pair that never failed over. The gateway can tell.
It [stores its receipts](payments-only-copy.md), so A refuses it after a restart too. And a promotion moves it, so a primary whose standby has restarted answers
other callers only after a gateway's next call. The cost: after a standby's restart, reads wait for that call, and fail while the gateway is down.

**[Fixed later](payments-gateway-without-receipts.md).** A gateway with A's address that has lost its receipts: `PaymentsRoleTest.GatewayWithoutReceiptsDetectsAnOldPrimary`.

**Tests.** `PaymentsRoleTest.StandbyRejectsAPrimaryWithALowerEpochThanACaller`, `CallerWithAHigherEpochEndsAnOpenJournalStream`,
`EmptyStandbyThatIsCutOffFromTheNewPrimaryRejectsTheOldOne` and `PrimaryAnswersReadsAfterARestartOfItsStandby`.
