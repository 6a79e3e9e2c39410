# Payments: a killed and repeated `promote` blocks the drop of the next standby

**Found by** a model tester, as a regression of the fix for receipts from an earlier epoch. That fix stays, because the earlier bug lost transfers.

**How it showed.** Within 10 s of the repeated promotion, the new primary adds a standby and drops it. The shard then refuses calls until it restarts with `--force-primary`.

**Cause.** The killed promotion stayed pending in the gateway for 10 s. After the drop, no standby was left to revoke it.

**Fix.** `MoveShard` ends the timeout of all pending promotions, so the gateway's next call revokes them. To erase them instead would assume that they name the
same standby; a revocation is safe at any time.

**Cost.** At most one more call to the standby. A `promote` that is killed before `MoveShard` and not repeated still stays pending for 10 s.

**Test.** `PaymentsRoleTest.RepeatedPromotionBlocksNoDropOfTheNextStandby`.
