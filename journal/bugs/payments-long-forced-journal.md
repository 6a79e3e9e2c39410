# Payments: a long forced journal blocked the upgrade

**Found by** a model tester. A regression of af430c1.

**How it showed.** A shard with 1.1 million transfers had lost one. With both flags, no shard moved money, and no process logged anything.

**Cause.** A forced summary listed 8 bytes for each credit and settlement in one response, which ended as `response_too_large`. The gateway discarded the error.

**Fix.** The gateway compares the hashes in partitions, and doubles their number whenever a summary is too large. It logs a failed summary. A shard omits the list for its own index, which was never used.

**Test.** `PaymentsUpgradeTest.LongForcedJournalIsComparedInFull`.

**Cost.** Two more fields in `SummaryRequest`, and one scan of each journal per partition, during the upgrade only.
