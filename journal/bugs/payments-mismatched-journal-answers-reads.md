# Payments: a journal that was found to differ answered reads

**Found by** a model tester.

**How it showed.** A shard was upgraded on a backup. The gateway logged the mismatch, and the shard then reported -100 instead of -800.

**Cause.** The mismatch only stopped the initialization. A journal that did not fit the shard count stayed readable too.

**Fix.** The gateway reports a mismatch with each call, and a shard that has seen it answers no read until it is initialized. A call whose shard count the journal rejects no longer makes it readable.

**Tests.** `PaymentsUpgradeTest.MismatchedJournalAnswersNoRead` and `JournalOfAnotherShardAnswersNoRead`.

**Cost.** After a mismatch, the correct shards refuse reads too.

**Later.** An old journal was still readable before the comparison, so [one rule](payments-read-before-comparison.md) has replaced this fix.
