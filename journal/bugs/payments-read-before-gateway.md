# Payments: a shard on an old journal answered reads until the gateway's next call

**Found by** a model tester.

**How it showed.** A shard restarted on a backup while the gateway ran, and gave `analytics` a stale total for up to 1 s.

**Cause.** Only a gateway's call brings the receipt that shows a journal to be old, and other callers were admitted before it.

**Fix.** After any start, other callers are refused until a gateway's call has been admitted, or the operator has promoted the process. A standby is no
substitute, because it may have started empty. This replaces the rule for [a promoted process that restarts](payments-own-older-promotion.md). The gateway
calls each shard every 100 ms, so that the refusals end within the 0.5 s for which a default retrying session repeats a call.

**During an upgrade.** A journal of 5f3382d stays readable until the gateway is upgraded. At first a timer of 0.5 s allowed that, so a backup from before the upgrade
answered stale totals while the gateway was cut off. Now it takes the call of a gateway of 5f3382d, which has no metadata and comes every second. In 14 restarts
under such a gateway, `analytics` had its total after at most 1.3 s.

**Cost.** A restarted shard answers no read while the gateway is down. Ten more calls a second for each shard, and as many to its standby.

**Tests.** `PaymentsShardTest.RestartedShardAnswersNoReadBeforeTheGatewayHasCalled`, `PaymentsRoleTest.PrimaryOnAnOldJournalAnswersNoReadThroughAnEmptyStandby`,
`PaymentsUpgradeTest.BackupFromBeforeTheUpgradeAnswersNoReadWhileTheGatewayRuns` and `BackupFromBeforeTheUpgradeAnswersNoReadWithoutTheGateway`.

**Later.** Reads during an upgrade could be stale, so [they are refused now](payments-read-before-comparison.md).
