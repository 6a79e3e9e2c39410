# Payments: the frontend's key could finish a promotion

**Found by** a model tester.

**How it showed.** A call of `FinishPromotion` with that key ended a pending promotion, and a confirmed debit was lost.

**Cause.** The method had no `allowed_identities`.

**Fix.** Only the operator may call it, and it names one promotion by its id.

**Cost.** None.

**Tests.** `PaymentsRoleTest.FrontendCannotFinishAPromotion`.
