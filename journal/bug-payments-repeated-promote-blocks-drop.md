# Payments, open: a killed and repeated `promote` blocks the drop of the next standby

**Found by** a model tester, as a regression of the fix for receipts from an earlier epoch. That fix stays, because the earlier bug lost transfers.

**How it shows.** Within 10 s of the repeated promotion, the new primary adds a standby and drops it. The shard then refuses calls until it restarts with `--force-primary`.

**Cause.** The killed promotion stays pending in the gateway, which no longer ignores it for its older epoch.

**Not yet fixed.** A successful promotion could erase the earlier pending ones of that standby. That was not tried.

**Test.** `KnownIssuePaymentsRoleTest.RepeatedPromotionBlocksNoDropOfTheNextStandby`, an expected failure.
