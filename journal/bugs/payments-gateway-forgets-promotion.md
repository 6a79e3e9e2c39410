# Payments: a restarted gateway forgot a pending promotion

**Found by** a model tester.

**How it showed.** `promote` was cut off from the standby, the gateway restarted, and the primary confirmed a debit alone. Then the promotion succeeded without it.

**Cause.** Pending promotions are only in the gateway's memory, but the request stayed valid for ever.

**Fix.** A promotion needs a token that the standby returned before the gateway's receipt. A gateway gets its first receipt only after the standby has
revoked its tokens. A lease was rejected: it would also expire for a promotion that succeeded without `MoveShard`.

**Cost.** A `promote` that overlaps a restart of the gateway or the standby must be repeated.

**Tests.** `PaymentsRoleTest.RestartedGatewayRevokesAPendingPromotion`.
