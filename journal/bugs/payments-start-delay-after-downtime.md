# Payments: the start delay missed a standby at a round trip of 100 ms

**Found by** a model tester.

**How it showed.** After a short downtime, a primary restarted with the gateway on a journal from before its standby, and confirmed an overdraft.

**Cause.** The standby needs a retransmission, a reset, a handshake and a new call, which together can exceed 500 ms. The earlier test delayed only one
direction, so its round trip was 50 ms.

**Fix.** A gateway without a receipt is refused for 1 s. The exemption of an uninitialized journal after 0.5 s now covers only reads, so it does not shorten the delay for a gateway.

**Cost.** When a shard and the gateway start together, calls are refused for 0.5 s longer. A peer whose call takes longer than
the delay still counts as cut off.

**Limit.** A standby still accepts a stream after 0.5 s, so a distant newer primary can be too late: see the known issue
`EmptyStandbyThatIsCutOffFromTheNewPrimaryRejectsTheOldOne`. With 1 s there too, all five seeds of the failover simulation failed to promote a standby between crashes.

**Tests.** `PaymentsRestoreTest.DistantStandbyCallsWithinTheStartDelayAfterADowntime` and `PaymentsRoleTest.EmptyPrimaryWaitsTheWholeStartDelayForItsStandby`.
