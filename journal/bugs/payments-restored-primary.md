# Payments: a restored primary confirmed transfers before its standby called

**Found by** a model tester.

**How it showed.** A primary restarted with the journal and flags from before its standby was added, and the gateway restarted with it. It confirmed a
debit beyond the overdraft limit, although the standby was reachable.

**Cause.** That journal names no peer, so only the standby's own call, every 250 ms, shows it to be old. A gateway without a receipt was admitted before it.

**Fix.** A shard refuses such a gateway for its first 1 s, unless the operator has promoted it. A standby that is cut off for longer is
as good as none: only [the gateway's stored receipt](payments-only-copy.md) can tell then. A starting standby had the same race, between an
[old primary's stream and the current one's call](payments-standby-revives-old-primary.md), so it accepts no stream in that time.

**Cost.** When a shard and the gateway start together, the first transfer waits 1 s. A standby's restart stops its primary for 0.5 s longer.
The crash simulations run with the delay, and also without it, so that their crashes still hit transfers.

**Tests.** `PaymentsRestoreTest.JournalFromBeforeTheStandbyServesNoRestartedGateway` and `PaymentsRoleTest.EmptyStandbyWaitsForTheCallOfANewerPrimary`.
