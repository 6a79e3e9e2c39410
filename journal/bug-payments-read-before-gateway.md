# Payments: a shard on an old journal answered reads until the gateway's next call

**Found by** a model tester.

**How it showed.** A shard restarted on a backup while the gateway ran, and gave `analytics` a stale total for up to 1 s.

**Cause.** Only a gateway's call brings the receipt that shows a journal to be old, and other callers were admitted before it.

**Fix.** After any start, other callers are refused until a gateway's call has been admitted, or the operator has promoted the process. A standby is no
substitute, because it may have started empty. This replaces the rule for [a promoted process that restarts](bug-payments-own-older-promotion.md). The gateway
calls each shard every 100 ms, so that the refusals end within the 0.5 s for which a default retrying session repeats a call.

**Limit.** A journal of 5f3382d that no gateway has initialized must stay readable during an upgrade, so it waits only 0.5 s for that call. A backup from before
the upgrade therefore answers stale totals if the gateway is cut off for longer:
`KnownIssuePaymentsUpgradeTest.BackupFromBeforeTheUpgradeAnswersNoReadWithoutTheGateway`.

**Cost.** A restarted shard answers no read while the gateway is down. Ten more calls a second for each shard, and as many to its standby.

**Tests.** `PaymentsShardTest.RestartedShardAnswersNoReadBeforeTheGatewayHasCalled`, `PaymentsRoleTest.PrimaryOnAnOldJournalAnswersNoReadThroughAnEmptyStandby`
and `PaymentsUpgradeTest.BackupFromBeforeTheUpgradeAnswersNoReadWhileTheGatewayRuns`.
