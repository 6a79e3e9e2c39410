# Payments: `promote` accepted a stale standby of the first release

**Found by** a model tester.

**How it showed.** An upgraded primary continued without its standby of 5f3382d, confirmed a debit and died. `promote` succeeded, and the debit was lost.

**Cause.** The command continued without a token, and that standby ignores the receipt. The gateway then accepted its answers, which have none.

**Fix.** `promote` refuses a standby without `GetPromotionToken`. The gateway treats an answer below the receipt that it sent as unknown, which also
covers the old command with an old standby.

**Cost.** A standby of 5f3382d must be upgraded before it serves a shard whose primary was upgraded.

**Tests.** `test_standby_without_promotion_tokens_gets_no_promotion_request` in `payments_test.py`, and
`PaymentsUpgradeTest.AnswerWithoutTheLatestReceiptConfirmsNothing`.
