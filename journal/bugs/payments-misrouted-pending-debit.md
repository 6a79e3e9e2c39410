# Payments: an accepted misrouted debit was repeated

**Found by** a model tester. A regression of af430c1.

**How it showed.** A gateway of 5f3382d with a short list left a pending debit of 900 on the wrong shard. After an upgrade with `--force-primary` and `--accept-journals`, the transfer was submitted again, and the totals were 900, -900 and -900.

**Cause.** The flags skipped the whole ownership check, but the account's owner does not know of a debit in another journal.

**Fix.** The flags exempt only declines, which moved no money. The shard logs the first entry that does not fit.

**Test.** `PaymentsUpgradeTest.MisroutedPendingDebitIsNotRepeated`.

**Cost.** Such a journal blocked the upgrade, until [the entries were copied to their owners](payments-misrouted-debit-blocks-upgrade.md).
