# Payments: the gateway routes debits by a shard count that shard 0 has rejected

**Found by** a model tester.

**How it showed.** The gateway and shard 0 were upgraded from 5f3382d, and shard 0 recorded 3 shards. The gateway restarted with 2 and logged shard 0's rejection.
A resubmitted transfer of 900 was debited again on shard 1, which was not upgraded yet. After its upgrade, shard 1 refused the correct list because of that entry,
so the totals summed to -900 and a later debit of 500 got no credit.

**Cause.** `Gateway::initialize_shard` (gateway.cc:119) only logs `kWrongService`. `transfer_funds` (gateway.cc:127) relies on the source's shard to check the count,
and a shard of 5f3382d does not.

**Fix.** `Gateway::is_routable` withholds debits and credits from a shard that has given this process no receipt, while any shard rejects the count or
the receipt directory's new `shard-count` file differs. Without that file, it refuses until the first call to shard 0 has finished.

**Tests.** `RejectedShardCountSendsNoDebitToAShardOfTheFirstRelease`, `GatewayWithoutReceiptsSendsNoDebitByARejectedShardCount` and
`WrongShardCountSendsNoDebitWhileShardZeroIsDown` of `PaymentsUpgradeTest`.

**Cost.** A gateway without the file refuses transfers for one call to shard 0: its timeout of 1 s, if that shard is dead. A shard that rejects the correct
count, because it runs on another shard's journal, also stops the shards of the first release.

**Failed attempt.** Exempting each shard with a stored receipt let a process of the first release at that address get the debit. That attempt also waited
for shard 0 instead of refusing, and two older tests failed. They seem to assume that shard 2 is initialized when a first transfer between shards 0 and 1 ends:
`RestartedGatewayDetectsAnOldJournal` and `ExchangedShardAddressesMoveNoMoney`.

**Superseded.** This fix still routed debits if neither a reachable shard nor the file had the count. [One rule](payments-unverified-shard-count.md) replaces it.
