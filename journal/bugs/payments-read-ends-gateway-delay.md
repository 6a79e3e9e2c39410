# Payments: a read ends the start delay for gateways

**Found by** a model tester, in 7 of 8 trials on real processes.

**How it showed.** A primary restarts on a backup from before its upgrade, the gateway restarts too, and the standby is cut off for 0.7 s. After a read at 0.5 s, an overdraft is confirmed.

**Cause.** `Shard::admit_call` marked the journal as verified for any admitted caller, which also ended the 1 s delay for a gateway without a receipt.

**Fix.** Only a gateway's call sets the mark.

**Cost.** None beyond the documented delay.

**Test.** `PaymentsUpgradeTest.ReadDoesNotShortenTheStartDelayOfAGateway`.
