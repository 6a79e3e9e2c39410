# Payments: a delayed heartbeat let a former primary answer stale reads

**Found by** a model tester.

**How it showed.** A primary was partitioned while a heartbeat to it was delayed by 5 s. Its standby was promoted, confirmed a transfer, and restarted on a backup
from before the promotion while the gateway was down. After the heartbeat arrived, the former primary answered -100 instead of -800.

**Cause.** Any call of a gateway verified the standby's process, even one that was sent before that process started.

**Fix.** Each answer has the `standby_id`, and the gateway sends it back. Only a call with the current standby's id, which cannot predate that standby's start,
allows other callers' reads. The gateway's own calls are answered as before. [`promote`](payments-repeated-promote-verifies-old-journal.md) had the same mistake.

**Rejected.** Appending the id to `process_id`: the gateway would discard the answers that overlap a standby's restart.

**Cost.** Up to 22 bytes in each answer and one metadata entry in each call. After a standby's restart, an idle shard answers reads one heartbeat (100 ms) later.
A gateway of an earlier version sends no id and its calls still count, so both the gateway and the primary need the fix.

**Tests.** `PaymentsRoleTest.HeartbeatFromBeforeARestartOfTheStandbyAllowsNoRead`. `GatewayOfAnEarlierVersionAllowsReadsAfterARestartOfTheStandby` checks mixed versions.
