# Payments: one failed write ended the log

**Found by** a model tester.

**How it showed.** After the disk of its standard error had been full, a primary logged no cause of a later outage.

**Cause.** `std::cerr` keeps `badbit` after a failed write.

**Fix.** Every process logs with `fputs`.

**Tests.** `test_primary_logs_again_after_a_failed_write_to_its_log`.

**Cost.** None. The line of the failed write is still lost.
