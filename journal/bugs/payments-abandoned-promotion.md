# Payments: a failed `promote` blocked every later change of the standby

**Found by** a model tester.

**How it showed.** `promote` lost the answer to `GetLatestReceipt`. When the primary later continued alone, it refused all calls. A killed repeat of a
successful `promote` likewise blocked adding a standby.

**Cause.** Only `FinishPromotion` ended a promotion, and a pending one blocked each change of the standby, not only a drop.

**Fix.** After 10 s the gateway has the standby [revoke its tokens](payments-gateway-forgets-promotion.md), and then forgets the promotion.
Safety does not depend on that time. Only dropping or replacing a standby is blocked.

**Cost.** A `promote` that takes over 10 s beside a running primary must be repeated. If the standby stops before the revocation, nothing shows
that it was not promoted, so the primary still needs `--force-primary`.

**Tests.** `PaymentsRoleTest.AbandonedPromotionIsRevokedAndBlocksNoPrimary` and `AbandonedRepeatOfAPromotionBlocksNoNewStandby`.
