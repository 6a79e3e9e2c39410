# Payments, open: a second gateway vouches for an outdated process

**Found by** a model, by reasoning.

**How it shows.** Two gateways run. The operator continues without a standby, but neither stops it nor deletes its journal. It and the second gateway
stay cut off from the primary until that dies. `promote` through the second gateway succeeds, and transfers that the first confirmed are lost.
In the same way, a gateway that `promote` did not move vouches for an old primary that restarts without `--replicate-to`.

**Cause.** The standby and the second gateway have received exactly what they receive in an ordinary failover.

**Why it is open.** To refuse it is to refuse every failover, or every restart without an unreachable standby. Telling the cases apart needs a quorum
that stores the configuration, and the example elects nothing.

**Test.** `KnownIssuePaymentsRoleTest.SecondGatewayKeepsAFormerStandbyFromBeingPromoted`, an expected failure.
