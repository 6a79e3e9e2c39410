# Payments: a wrong shard list or index debited a transfer twice

**Found by** a model tester.

**How it showed.** A gateway restarted with one of two shard addresses, and a resubmitted transfer was debited again on the other shard. A shard also
started on the journal of another.

**Cause.** Neither the journal nor the calls stated the shard's index or the shard count.

**Fix.** An `INITIALIZATION` entry records both, and each call of a gateway carries its count. The gateway initializes shard 0 before any
other, so two gateways cannot record different counts. A journal of the first release is initialized only if its transfers fit the index and the count:
each account is the shard's own, and each completed transfer has both legs in it exactly if the shard owns both accounts.

A `--shard-count` flag was rejected: every existing command line would break, and the flag can be as wrong as the list.

**Cost.** Shard 0 must run when another shard is first used. Gateways and shards upgrade together. The first gateway after the upgrade needs the
right list, because a journal with few transfers fits several counts.

**Tests.** `PaymentsShardTest.ShardListOfAnotherLengthMovesNoMoney`, `PaymentsUpgradeTest.ShortShardListIsNotRecorded` and
`ExchangedJournalsAreNotRecorded`, and `test_shard_does_not_start_on_the_journal_of_another_process` in payments_test.py.
