# Payments: a former primary with an uninitialized journal answers stale reads

**Found by** a model tester.

**How it showed.** Shard 1 and its standby were upgraded before shard 0. The primary was paused, the standby restarted with `--force-primary`, shard 0 was upgraded, and
a transfer was confirmed. The new primary was reinstalled as an empty standby, and the gateway died. The resumed primary answered -100 instead of -800.

**Cause.** `Shard::run_transaction` (shard.cc:199) verifies any standby process while `shard_count_ == 0`, without a gateway's call, and `allows_unverified_reads_`
(shard.cc:275) stays set. Since 5d11e92, a shard stays in that state until shard 0 is upgraded.

**Fix.** The exemption is deleted. Such a shard gives no receipt, so `Shard::verify_standby_without_receipt` uses the gateway's refused calls: one learns the
standby's process, and the next verifies it. The first standby process needs one call.

**Tests.** `UninitializedPrimaryAnswersNoReadAfterARestartOfItsStandby` and `GatewayVerifiesTheRestartedStandbyOfAnUninitializedPrimary` of `PaymentsUpgradeTest`.

**Cost.** After its standby's restart, an uninitialized primary refuses reads for two calls of the gateway, which are 1 s apart.

**Later.** Reads during an upgrade could be stale, so [they are refused now](payments-read-before-comparison.md).
