# Payments: a repeated `promote` made an old journal readable

**Found by** a model tester.

**How it showed.** A repeated `promote` was paused after `GetLatestReceipt`. A transfer was confirmed, the gateway died, and the promoted process restarted on a
backup. After `promote` resumed, the shard answered -200 instead of -900.

**Cause.** `PromoteStandby` always marked the journal as verified, but only a standby checks the token, which shows that the receipt does not predate the process.

**Fix.** Only the call that promotes the process verifies its journal. A repeated one still succeeds and moves the gateway, whose heartbeats verify the journal.

**Cost.** After a repeated `promote` of a restarted process, reads wait for those heartbeats, as after any restart.

**Test.** `PaymentsRoleTest.RepeatedPromotionFromBeforeARestartAllowsNoRead`.
