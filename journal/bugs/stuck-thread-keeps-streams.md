# A stuck thread kept abandoned streams open

**Found by** a model, in the fault tests. While the first thread of a server was stuck, no abandoned stream ended, so their handlers and their share of `max_streams` stayed in use.

**Cause.** The check for idle streams was a timer of that thread.

**Fix.** Every thread has the timer, and the first to reach the due time runs the check. It costs one timer event per thread and `idle_timeout` while a method has streams.

**Test.** `StreamIdleCheckTest.StuckThreadDoesNotKeepAnAbandonedStream`.
