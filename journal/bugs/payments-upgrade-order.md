# Payments: an upgraded primary damaged the journal of its old standby

**Found by** a model tester, before the change was released.

**How it showed.** A standby of 5f3382d stored the new kinds of entry without their fields, and did not start after its own upgrade.

**Cause.** The journal's format changed, but the stream's method id did not.

**Fix.** The method id is the format's version, so processes with different formats exchange no entry.

**Cost.** A replicated shard refuses calls from the upgrade of its first process to that of its second.

**Test.** `PaymentsUpgradeTest.StandbyOfTheFirstReleaseGetsNoEntry`.
