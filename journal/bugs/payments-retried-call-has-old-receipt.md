# Payments: a retried call had an old receipt, so a debit on an old journal was confirmed

**Found by** a model tester.

**How it showed.** Under load, a shard got SIGTERM and restarted at once on a journal that lacked its last confirmed entry. The gateway confirmed debits
on that journal. After a restart on the complete journal, the totals were -61 and 62.

**Cause.** A retrying session repeats a call with its first metadata. A call that the drain refused lacked the receipts of the calls that the drain finished,
so the new process accepted it, and the gateway accepted any longer journal. That call also made the shard answer reads.

**Fix.** Each answer has the shard's `process_id`. The gateway accepts an answer only if its latest receipt is still the one that the call had, or is of the
process that answered, whose journal only grows. That covers the opposite order too, a late answer of the previous process. A shard answers other callers only
after a call with its own `process_id`, which cannot predate its start.

**Rejected.** Fresh metadata for each attempt, because an answer of the previous process can still arrive during the attempt. Rejecting every answer after
the receipt has changed, because concurrent calls always change it.

**Failed attempts.** Two tests that crashed the shard passed without the fix. The test needs the drain's refusal.

**Cost.** Up to 22 bytes in each answer and one metadata entry in each call. A call that overlaps a restart may end as `unknown`, and the frontend repeats it.
An idle shard answers reads one heartbeat (100 ms) later after its start. The old journal can still get the retried entry, which is never confirmed. Two processes
of an earlier version look the same to the gateway, so both the gateway and the shard need the fix.

**Test.** `PaymentsRestoreTest.RetriedCallWithAnOldReceiptConfirmsNothingAndAllowsNoRead`.
