# Payments: the gateway routes debits by a shard count that shard 0 has rejected

**Found by** a model tester.

**How it showed.** The gateway and shard 0 were upgraded from 5f3382d, and shard 0 recorded 3 shards. The gateway restarted with 2 and logged shard 0's rejection.
A resubmitted transfer of 900 was debited again on shard 1, which was not upgraded yet. After its upgrade, shard 1 refused the correct list because of that entry,
so the totals summed to -900 and a later debit of 500 got no credit.

**Cause.** `Gateway::initialize_shard` (gateway.cc:119) only logs `kWrongService`. `transfer_funds` (gateway.cc:127) relies on the source's shard to check the count,
and a shard of 5f3382d does not.

**Still open.** `KnownIssuePaymentsUpgradeTest.RejectedShardCountSendsNoDebitToAShardOfTheFirstRelease`.
