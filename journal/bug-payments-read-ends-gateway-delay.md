# Payments, open: a read ends the start delay for gateways

**Found by** a model tester, in 7 of 8 trials on real processes.

**How it shows.** A primary restarts on a backup from before its upgrade, the gateway restarts too, and the standby is cut off for 0.7 s. After a read at 0.5 s, an overdraft is confirmed.

**Cause.** `Shard::admit_call` marks the journal as verified for any admitted caller, which also ends the 1 s delay for a gateway without a receipt.

**Not yet fixed.** The tester set the mark only for a gateway. 113 payments tests passed with that, but the run did not finish, and nobody has tried to break it.

**Test.** `KnownIssuePaymentsUpgradeTest.ReadDoesNotShortenTheStartDelayOfAGateway`, an expected failure.
