# The payments audit log lacked a transfer that a new primary had committed

**Found by** restoring an assertion that the move to replicated shards had dropped: each successful transfer is in the
audit logs of both of its shards, across crashes. One of 400 transfers was missing in the first run.

**Cause.** The interceptor printed its record when the call was answered. A primary that is killed after it has sent the
entry never answers. The gateway then learns the result from the new primary's completion record, and runs no second call.
With standbys, it had repeated the call.

**Fix.** The interceptor also prints a record when a call arrives, before it can take effect. The result of each transfer
is in the log of its gateway. A shard's own record of the result can still be missing after its crash.

Printing from the state machine would give that too, on every replica and again at each replay of the log. It would need
the traceparent in the request, and would block the log on the output. That was not built.

**Test.** `check_audit_logs` in `payments_test.py`.

**Second fix.** If the gateway crashed as well, no log showed that the transfer was committed, because the gateway that completed it printed nothing. A gateway now prints `debited` before each attempt to credit.
A debit stays pending until such an attempt has succeeded, so every committed transfer is in some gateway's log. The test is `PaymentsTest.GatewayAuditsADebitWhoseAnswerNoGatewayHasSeen`.
