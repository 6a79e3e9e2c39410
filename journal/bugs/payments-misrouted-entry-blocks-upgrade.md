# Payments: one misrouted entry stopped every shard after the upgrade

**Found by** a model tester.

**How it showed.** A gateway of 5f3382d once had too short a list, and a shard declined one transfer of another shard's account. After a correct upgrade no shard moved money, and no flag helped.

**Cause.** The check that a journal holds only its own accounts had no override, and since 3e7be4f every shard waits for it.

**Fix.** `--force-primary` with the gateway's `--accept-journals` skips it. That [allowed a double debit](payments-misrouted-pending-debit.md), so they now exempt only declines.

**Tests.** `PaymentsUpgradeTest.JournalWithAMisroutedEntryIsAcceptedOnlyWithBothFlags`.

**Cost.** With both flags, that journal no longer exposes a wrong `--shards`.

**Rejected.** Ignoring declines: one may be the only evidence of the correct count, and must stay final.
