# Payments, open: a second gateway vouches for an outdated process

**Found by** a model, by reasoning.

**How it shows.** Two gateways run. The operator continues without a standby, but neither stops it nor deletes its journal. It and the second gateway
stay cut off from the primary until that dies. `promote` through the second gateway succeeds, and transfers that the first confirmed are lost.
In the same way, a gateway that `promote` did not move vouches for an old primary that restarts without `--replicate-to`.

**Cause.** The standby and the second gateway have received exactly what they receive in an ordinary failover.

**Why no fix exists.** Take one shard, whose primary P and gateway G1 are cut off from its standby S and gateway G2. The released README promises service in two executions:

1. S and G2 have died. The operator deletes the journal of S, and restarts P without `--replicate-to`. P must confirm transfers through G1.
2. P and G1 have died. `promote` through G2 must succeed.

In the third, all four run, and the operator does both but deletes nothing. P and G1 see what they see in the first, and S and G2 what they see in the second. So P
confirms transfers that the promoted S lacks. [Stored receipts](payments-only-copy.md) do not help, because each gateway has its own. It takes a quorum
that stores the configuration, which refuses one of the first two executions, or an operator who deletes the journal as the README says.

Admitting one gateway at a time does not help either. Let G2 be the admitted one. In the first execution the operator must be able to replace the dead G2 by G1, and neither S nor G2
learns of that. In the second, G2 stays admitted. The third is unchanged.

**Test.** `KnownIssuePaymentsRoleTest.SecondGatewayKeepsAFormerStandbyFromBeingPromoted`, an expected failure.
