# Payments: a forced start on an old standby's journal was no promotion

**Found by** a model tester, as a lead.

**How it showed.** `--force-primary` on a standby's journal of 5f3382d left the epoch unchanged, so the old primary was never deposed.

**Cause.** The flag wrote a `PROMOTION` only if the journal was marked as another process's, and that release marks nothing.

**Fix.** It always writes one.

**Cost.** Each start with the flag raises the epoch.

**Test.** `PaymentsUpgradeTest.ForcedStandbyDeposesItsPrimary`.
