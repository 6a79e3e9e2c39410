# Payments: a process that was never promoted deposed the primary

**Found by** a model tester.

**How it showed.** A replacement standby with an empty disk lacked `--standby-of`. The primary redirected to it, and it served an empty ledger.

**Cause.** Any process that was not a standby answered the stream with "promoted", and the primary believed it.

**Fix.** Only a higher epoch, the number of promotions in the journal, deposes a primary. A process without `--standby-of` does not start on
a journal that a standby wrote, or the primary of a replicated shard at another address. An empty journal answers nothing until a gateway
initializes it, and a gateway's calls carry the journal length that it has seen, so a shard with an old or empty disk refuses them.

**Cost.** Starting a primary on a standby's journal, or at a new address, needs `--force-primary` once. A shard without a standby whose
disk is replaced goes unnoticed if the gateway restarts too: no other copy of its history exists.

**Tests.** `PaymentsRoleTest.EmptyProcessThatWasNeverPromotedDeposesNoPrimary`, `PaymentsShardTest.ShardOnAnOldOrEmptyJournalRepeatsNoDebit`,
and `test_shard_does_not_start_on_the_journal_of_another_process` in payments_test.py.
