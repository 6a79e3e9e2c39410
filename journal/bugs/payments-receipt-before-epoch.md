# Payments: a promotion with a receipt of an earlier epoch blocked no drop

**Found by** a model tester.

**How it showed.** `promote` got a receipt from before `--force-primary`, and stalled. The primary dropped its standby and confirmed a debit, which the promotion then lost.

**Cause.** The primary ignored a pending promotion whose receipt preceded its last PROMOTION, but the standby accepts that receipt.

**Fix.** Every drop after both the receipt and the last PROMOTION blocks calls.

**Cost.** A primary that drops a standby before such a promotion is revoked must add it again, or needs `--force-primary`.

**Tests.** `PaymentsRoleTest.PromotionWithAReceiptFromBeforeTheEpochBlocksADrop`.
