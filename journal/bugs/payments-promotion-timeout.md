# Payments: a promotion was revoked later than documented

**Found by** a model tester.

**How it showed.** The README says 10 s, but the revocation took longer if the primary was down meanwhile.

**Cause.** The gateway counted 100 heartbeats, and each waits for its call to fail.

**Fix.** A timer of 10 s replaces the count. The next call that reaches the primary carries the revocation.

**Cost.** None.

**Tests.** `PaymentsRoleTest.PromotionTimeoutIncludesTheDowntimeOfThePrimary`.
