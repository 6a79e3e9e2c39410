# Payments: a standby that was added again never revoked a promotion

**Found by** a model tester.

**How it showed.** After a killed `promote`, a primary dropped its standby and added it again. The pair refused all calls for good.

**Cause.** The drop also blocked the heartbeat that carries the revocation.

**Fix.** That heartbeat is admitted if the current standby is the only one dropped since the receipt. It is answered only after the revocation.

**Cost.** None. If another standby was dropped too, the primary still refuses calls.

**Tests.** `PaymentsRoleTest.ReaddedStandbyRevokesAnAbandonedPromotion`; `OtherStandbyRevokesNoPromotion` checks the limit.
