# Payments: an old primary ignored the higher epoch that its successor sent it

**Found by** a model tester.

**How it showed.** 5f3382d failed over from A to B. After the upgrade, A started without `--replicate-to`. It answered a stale total, and confirmed an
overdraft for a gateway with the old `--shards`, although B called it four times a second.

**Cause.** A's journal named no peer, so A asked nobody, and a primary ignored the state in a request. An empty journal, or a backup from before the first
`STANDBY_CHANGE`, had the same gap.

**Fix.** A request's state passes [the same comparison](payments-longer-standby.md) as an answer's. A higher epoch writes a `DEPOSITION`, which has no address until
the process's own poll finds one. A longer journal of the same epoch counts as a missing receipt. A standby now polls its primary too, and goes on after its promotion.

**Cost.** Four calls a second from each standby. A gateway that calls in the 250 ms before the first poll is still served, as in the
known issue of a restarted gateway.

**Tests.** `PaymentsRoleTest.OldPrimaryThatNamesNoPeerIsDeposedByItsSuccessor` and `PrimaryThatNamesNoPeerIsStoppedByItsLongerStandby`.
