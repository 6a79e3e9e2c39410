# Payments: a waiting `promote` used an outdated receipt

**Found by** a model tester.

**How it showed.** `promote` waited for a paused standby. Meanwhile the primary restarted without `--replicate-to` and confirmed a transfer.
The standby resumed and was promoted without that debit.

**Cause.** The gateway kept confirming after it had given out its latest receipt. It also vouched for the old primary between a promotion and `MoveShard`.

**Fix.** `GetLatestReceipt` starts a pending promotion, which `promote` finishes after a refusal or the move. Meanwhile each call of the gateway carries that receipt's
length, and a primary whose standby changed after it refuses. The gateway treats new entries in the answer to an earlier call as an unknown outcome. A primary answers reads after a
change of its standby only once the gateway has a receipt of it. `promote` pings the standby first, so a dead one leaves no pending promotion.

**Cost.** After a `promote` that was killed, or whose standby died after the ping, the primary needs `--force-primary` to drop its standby. Reads after a change of the standby wait
100 ms longer. The fix missed [a restarted gateway](payments-gateway-forgets-promotion.md) and [late answers](payments-late-answer.md).

**Tests.** `PaymentsRoleTest.PrimaryThatDropsItsStandbyDuringAPromotionConfirmsNothing`, `PaymentsPromotionTest.AnswerThatArrivesAfterAPromotionBeganConfirmsNothing`, and
`test_primary_continues_alone_after_a_refused_promotion` in payments_test.py.
