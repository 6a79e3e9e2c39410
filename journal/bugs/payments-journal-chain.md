# Payments: a journal without one of its inner lines opened silently

**Found by** a model tester.

**How it showed.** After the line of a confirmed debit was deleted, the shard started and confirmed an overdraft.

**Cause.** Each line's own checksum was verified, but `previous_checksum` never was.

**Fix.** `Journal` sets the field and verifies it when it opens. A copy may differ from the writer's entry in `is_replica`, and in the step of a promotion
that 5f3382d replicated, so each of those forms is accepted.

**Cost.** Opening formats each entry once or twice more.

**Test.** `PaymentsJournalTest.MissingRepeatedOrReorderedLineIsAnErrorAndKeepsTheFile`.
