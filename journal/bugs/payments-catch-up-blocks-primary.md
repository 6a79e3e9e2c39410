# Payments: a standby's catch-up blocked its primary's workers and exit

**Found by** a model tester.

**How it showed.** While a new standby copied 240,000 entries, calls timed out instead of being refused, and the primary exited 79 s after SIGTERM.

**Cause.** The primary admitted calls once the last old entry was in the stream's window, which holds a whole journal. Each call then blocked a worker until the copy ended.

**Fix.** It admits calls once the standby has confirmed that entry.

**Tests.** `PaymentsShardTest.PrimaryRefusesCallsUntilItsStandbyHasConfirmedTheOldEntries`.

**Cost.** Calls are refused for one more round trip after each reconnection.
