# Payments: a misrouted debit blocked the upgrade, and a misrouted decline was decided again

**Found by** a model tester.

**How it showed.** A gateway of 5f3382d once had too short a list. After a correct upgrade no shard moved money, whatever the flags. If only a decline was misrouted,
the flags accepted it, and that transfer succeeded when it was submitted again.

**Cause.** The account's shard knew nothing of an entry in another journal, so [accepting a debit repeated it](payments-misrouted-pending-debit.md).

**Invariant.** After the upgrade, each step of the first release takes effect once, on the shard that owns its account.

**Fix.** Before the comparison, the gateway copies a forced journal's misrouted entries to their owners, which skip the steps that they have. So the copy can be repeated after any crash.
The INITIALIZATION then makes the holder ignore them. The check for both sides of a transfer between a shard's own accounts moved into the comparison, because it must follow the copy.

**Cost.** With both flags, a journal no longer exposes a wrong `--journal`, or a count that is wrong in both `--shards` and `--shard-count`. The shards' totals change with the moved balances.
A transfer that 5f3382d executed twice counts once, and one that it both declined and executed counts as executed.

**Tests.** `PaymentsUpgradeTest.MisroutedDebitBlocksNoUpgrade`, `MisroutedDeclineStaysFinal` and `MisroutedTransfersTakeEffectOnceWhicheverProcessCrashes`.
`MisroutedPendingDebitIsNotRepeated` required that the owner has no debit, and now requires the balances of exactly one.

**Failed attempt.** The first version took each entry with a transfer for a step. A promotion of 5f3382d has an empty one, so it blocked the upgrade of any shard but 0. A model tester's
rolling upgrade showed that. `PromotionOfTheFirstReleaseFitsEveryShard`.

**Still open.** Two different debits with one idempotency key were both confirmed, but a shard holds one transfer for each key, so the upgrade stops.
`KnownIssuePaymentsUpgradeTest.TwoDebitsWithOneKeyBlockNoUpgrade`.
