# Payments: money moved under a shard count that nothing had verified

**Found by** model testers, in four rounds. Each patch of the rule left another case.

**How it showed.** During an upgrade from 5f3382d, a gateway started with 2 of 3 shards, and a resubmitted transfer was debited twice. The same happened with the
correct list if a shard was upgraded on an empty or an old journal.

**Cause.** The gateway moved money unless something contradicted its count, and a journal recorded the count if its own transfers fitted.

**Invariant.** A debit or a credit goes only to a shard that has answered this gateway process with a receipt, which it gives only under the count in its journal. A journal
records a count only after all listed shards have shown matching journals. A refusal, silence or a file is no evidence.

| The shard | Its debits and credits | Other journals without a count |
|---|---|---|
| has recorded this count, and has answered | are sent | are compared with it |
| has recorded another count, or has accounts that do not fit | wait; logged | wait |
| runs 5f3382d, empty or not | wait; logged | wait |
| is down, or refuses | wait, unless it has answered before | wait |
| has no count, and all journals match | are sent once it has recorded the count, after shard 0 | record it too |
| has no count, and lacks or exceeds another's transfers | wait; logged | wait |

The receipt directory changes no row, and a damaged receipt stops the start. The `shard-count` file and the gateway's three flags are gone, and with them the lead that a failed write of
that file was never retried.

**Fix.** `GetJournalSummary` returns, for each other shard, a sum of hashes of the settled transfers between the two. `Gateway::compare_journals` requires equal sums for each pair
with an uninitialized member. Such a pair settles nothing meanwhile, so load on the others does not disturb the comparison. `--force-primary` exempts a journal, so that a
deployment which lost transfers under 5f3382d can still be upgraded.

**Rejected.** A zero sum of the old shards' totals: after equal transfers 0 to 1, 1 to 2 and 2 to 0, every prefix of the list has it, and answers as an unused deployment does. The count in shard 0's journal alone:
one transfer from account 5 to 6 fits both 2 and 3 shards, and that journal says nothing of another shard's `--journal`.

**Cost.** An upgraded gateway moves no money until the last shard is upgraded. The first start needs every shard. A restarted gateway refuses a shard's transfers until that shard's first answer.
Continuing on an empty journal needs `--force-primary`. Testers' scripts that set up with transfers through a new gateway and old shards now stop in that setup.

**Tests.** `PaymentsUpgradeTest.UnrecordedShardCountSendsNoMisroutedDebit`, `ShortShardListThatFitsEachJournalIsNotRecorded`, `EmptyOrOldJournalIsNotRecorded` and `InterruptedInitializationResumesUnderLoad`.

**Changed tests.** Two required a debit on a shard of the first release, and now require the whole transfer after its upgrade: `WrongShardCountSendsNoDebitWhileShardZeroIsDown` and
`CorrectedJournalEndsTheRejectionOfTheShardCount`. `ShortShardListIsNotRecordedBeforeShardZeroIsUpgraded` continues on a lost journal, so it passes `--force-primary`.
Three stopped a shard before the first start had finished, and now let it finish: `TransfersToADeadShardDelayNoOtherCredit`, `RestartedFrontendReportsRefusedTransferAsUnknown` and
`test_transfer_completes_after_a_crash_between_its_legs`. The longer first start takes more of the faults of `PaymentsSimulationTest`, so those tests also run on initialized shards.

**Failed attempt.** Each transfer first asked a shard without a receipt for one. Two simulation tests then missed their time limits, so the gateway refuses with the result of its own last call.

**Later.** The first list could still omit a shard that had settled no transfer with a listed one. [`--shard-count`](payments-omitted-shard.md) fixes that.
