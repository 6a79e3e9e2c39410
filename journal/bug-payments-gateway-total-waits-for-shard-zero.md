# Payments: the gateway refuses `GetTotal` until shard 0 is upgraded

**Found by** a model tester.

**How it showed.** The gateway and shard 1 were upgraded from 5f3382d. Both shards answered `analytics`, but `payments.Gateway/GetTotal` failed with "a shard is unavailable".

**Cause.** `Shard::admit_call` (shard.cc:245) refuses a gateway's read while `shard_count_ == 0`. Since 5d11e92, that lasts until shard 0 is upgraded.
`ShardAnswersReadsAndDelaysTransfersUntilShardZeroIsUpgraded` reads only the shard.

**Still open.** `KnownIssuePaymentsUpgradeTest.GatewayAnswersReadsBeforeShardZeroIsUpgraded`.
