# Payments: a second failure of the receipt file was not logged

**Found by** a model tester, as a lead.

**How it showed.** A receipt file was replaced by a directory and moved back. When that happened again, the gateway logged nothing.

**Cause.** Only a write reset `has_last_write_failed_`, and the restored file needed none.

**Fix.** Each success resets it. **Cost.** None.

**Test.** `PaymentsReceiptFileTest.LogsEachFailureAfterARecovery`.
