# A transfer with an invalid amount ignored its idempotency key

**Found by** a model tester, with the script `invalid-amount-ignores-idempotency-key`. After `INVALID_AMOUNT`, another transfer moved money under the same key. A key that had moved money could get that final decline.

**Cause.** `debit_account` checked the amount before the key, and recorded nothing.

**Rejected.** Recording the decline in `DebitAccount` changes what a stored log means. A confirmed debit that followed such a decline would become `TRANSFER_ID_REUSED` at the next replay, and be lost.

**Fix.** Gateways send an amount that is not positive to the new method `DeclineTransfer`, which decides it like any other transfer. Shards are upgraded before gateways.

**Tests.** `PaymentsTest.InvalidAmountSharesItsKeyWithNoOtherTransfer`, and `DebitAfterAnInvalidAmountOfAnEarlierGatewaySurvivesTheReplay` against the rejected fix.
