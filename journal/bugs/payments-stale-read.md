# Payments: a deposed primary answered with stale totals

**Found by** a model that wrote the example, as a documented limit.

**How it showed.** After a promotion, the old primary answered `GetTotal` until its stream broke. Restarted without `--replicate-to`, it also confirmed
transfers again.

**Cause.** A read waited only for entries that the standby had already stored, so it needed no answer from the standby. The deposition was
kept in memory.

**Fix.** A call that wrote no entry is answered only after the standby says that it still is one, and has the entries. A deposed primary writes
`DEPOSITION`. A primary that starts without its last standby asks that one for its epoch before it serves; if it is unreachable,
[the gateway decides](payments-restarted-gateway.md).

**Cost.** One round trip to the standby for each read and each repeated step. The journal of a deposed primary must be deleted before it
becomes a standby, even if it has no unconfirmed transfer.

**Tests.** `PaymentsRoleTest.DeposedPrimaryAnswersNoRead` and `DeposedPrimaryStaysDeposedWithoutItsFlag`.
