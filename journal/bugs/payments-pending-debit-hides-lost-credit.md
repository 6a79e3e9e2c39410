# Payments: a misrouted pending debit hid another shard's lost credit

**Found by** a model tester, who also proposed the fix.

**How it showed.** After an upgrade had completed a misrouted pending debit, its former holder returned on its backup with `--force-primary`, and the credited shard on its backup without that flag.
A gateway without receipts accepted both, and the credit was lost.

**Cause.** The restored journal listed the debit as pending, so the comparison excluded that transfer. But no recovery credits a debit that its shard does not own.

**Fix.** A shard lists only its own accounts' pending debits.

**Cost.** The gateway fetches that list before the copy, so it may log one false mismatch before its retry succeeds.

**Test.** `PaymentsUpgradeTest.MisroutedPendingDebitHidesNoLostCredit`.
