# A client kept a retry budget for each destroyed `MutableServerName`

**Found by** a model tester.

**Symptom.** The heap grew by about 200 bytes for each short-lived name whose session ended soon after a retry.

**Cause.** `RetryBudgetTable` erased an unused budget only if it was full. Only calls refill it, and no later name equals a destroyed one.

**Fix.** The table also erases the budgets of destroyed mutable names, for a `Client` and for an `Endpoint`.

**Cost.** 24 bytes per budget.

**Test.** `RetryBudgetTableTest.ErasesOnlyTheSpentBudgetsOfDestroyedMutableNames`.
