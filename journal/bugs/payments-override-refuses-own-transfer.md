# Payments: the flags for a lost transfer did not accept one between a shard's own accounts

**Found by** a model tester.

**How it showed.** A shard of 5f3382d restarted on a backup under load, and then had a credit without its debit. Another had declined a misrouted transfer that its owner declined
too. `--force-primary` and `--accept-journals` accepted neither journal, so the upgrade moved no money.

**Cause.** Such a journal looks like one under a short shard list, and [nothing else exposed that list](payments-accepted-loss-allows-short-list.md).

**Fix.** [`--shard-count`](payments-omitted-shard.md) exposes it now, so the flags waive this check.

**Cost.** With both flags, the journal no longer exposes a count that is wrong in both places.

**Tests.** `PaymentsUpgradeTest.JournalThatLostAStepBetweenItsOwnAccountsNeedsBothFlags` and `RepeatedMisroutedDeclineBlocksNoUpgrade`.
