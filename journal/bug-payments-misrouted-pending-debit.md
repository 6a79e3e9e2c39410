# Payments: an accepted misrouted debit was repeated

**Found by** a model tester. A regression of af430c1.

**How it showed.** A gateway of 5f3382d with a short list left a pending debit of 900 on the wrong shard. After an upgrade with `--force-primary` and `--accept-journals`, the transfer was submitted again, and the totals were 900, -900 and -900.

**Cause.** The flags skipped the whole ownership check, but the account's owner does not know of a debit in another journal.

**Fix.** The flags exempt only declines, which moved no money. The shard logs the first entry that does not fit.

**Test.** `PaymentsUpgradeTest.MisroutedPendingDebitIsNotRepeated`.

**Cost.** Such a journal blocks the upgrade, as it did before af430c1: the known issue `MisroutedDebitBlocksNoUpgrade`. The owner does not know of an exempted decline either, so it decides that transfer anew, once, if it is submitted again.
