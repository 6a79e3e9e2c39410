# Payments: a damaged last journal line was dropped silently

**Found by** a model tester, by reading the code.

**How it showed.** One changed bit in the last line removed that entry at the next start, although it may have been confirmed.

**Cause.** Any invalid last line counted as a torn write. Also, a line whose `fdatasync` had failed stayed in the page cache, where the next
process could read it as durable.

**Fix.** Only what one interrupted write can leave is removed, and that is logged: at most one line, which is cut short or has zeros. Other
damage stops the start and keeps the file. A failed write is truncated away at once.

**Cost.** A file system that exposes old data instead of zeros after a power loss needs an operator to remove the line. A confirmed last line
that the disk later cuts or zeroes still looks torn; a standby or a running gateway then notices the shorter journal.

**Tests.** `PaymentsJournalTest.DamageThatNoTornWriteExplainsIsAnErrorAndKeepsTheFile`, `NoEntryFollowsAPartialWrite`, and
`test_credit_that_does_not_fit_on_the_disk_completes_after_a_restart` in payments_test.py.
