# Payments: an answer that arrived after `promote` confirmed a lost debit

**Found by** a model tester.

**How it showed.** A primary dropped its standby, and `promote` finished while its first answers were in flight. The promoted standby lacked those debits.

**Cause.** The gateway compared the promotions that were pending before and after a call, so it missed one that began and finished in between.

**Fix.** The invariant is that no transfer confirmed through the old primary is missing from the promoted standby. The gateway discards the answer to any call
during which a promotion began. A primary that dropped its standby answers only `InitializeShard` until the gateway shows a receipt of the drop.
Without that second rule, an unconfirmed debit let the primary serve a restarted gateway.

**Cost.** One more heartbeat before the first transfer after a drop. Calls that overlap the start of a promotion are repeated.

**Tests.** The first three of `PaymentsPromotionTest`. The earlier test waited for a debit as the primary's first answer, which cannot occur now, so they try
each start time of the promotion instead. `GatewayDiscardsTheLateAnswerOfEachTransferStep` covers debits, credits and settlements, and
`PaymentsRoleTest.PrimaryAnswersNoReadBeforeTheGatewayHasAReceiptOfTheDrop` covers reads.
