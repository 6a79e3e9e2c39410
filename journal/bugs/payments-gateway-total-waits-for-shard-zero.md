# Payments: the gateway refuses `GetTotal` until shard 0 is upgraded

**Found by** a model tester.

**How it showed.** The gateway and shard 1 were upgraded from 5f3382d. Both shards answered `analytics`, but `payments.Gateway/GetTotal` failed with "a shard is unavailable".

**Cause.** `Shard::admit_call` (shard.cc:245) refuses a gateway's read while `shard_count_ == 0`. Since 5d11e92, that lasts until shard 0 is upgraded.
`ShardAnswersReadsAndDelaysTransfersUntilShardZeroIsUpgraded` reads only the shard.

**Fix.** An uninitialized shard answers the `GetTotal` of a gateway whose shard count fits its journal. The answer has no receipt, as in 5f3382d, because
a gateway that has a receipt would initialize that shard before shard 0.

**Test.** `PaymentsUpgradeTest.GatewayAnswersReadsBeforeShardZeroIsUpgraded`.

**Cost.** Until shard 0 has recorded the count, a short `--shards` that fits each listed journal gives the sum of those shards, as in 5f3382d.
An upgraded shard still refuses a gateway of 5f3382d, which states no count.

**Later.** Reads during an upgrade could be stale, so [they are refused now](payments-read-before-comparison.md).
