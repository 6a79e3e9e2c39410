# Payments: a restarted gateway vouched for an outdated process

**Found by** a model, as two limits of its own fix.

**How it showed.** A standby that was cut off while its primary continued alone could be promoted once the gateway had restarted. And an old primary
that restarted without `--replicate-to`, while the promoted process was unreachable, served a gateway that restarted with its address.

**Cause.** A gateway without a receipt counted as one that had seen nothing wrong.

**Fix.** Such a gateway refuses `promote`. A primary that has dropped a standby refuses calls until that process answers with a journal and no higher
epoch, or a gateway calls with a receipt of this journal. A later transfer step in the journal records that one of them did.

**Cost.** Availability. If the gateway restarts while a primary is down, or while a standby is being dropped, the operator needs the missing process
or `--force-primary`.

**Tests.** `PaymentsRoleTest.RestartedGatewayAllowsNoPromotion`, `OldPrimaryWithoutItsFlagRefusesARestartedGateway` and
`PrimaryThatContinuedAloneServesARestartedGateway`.
