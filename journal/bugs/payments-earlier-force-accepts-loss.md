# Payments: an earlier `--force-primary` exempted a process from every later comparison

**Found by** a model tester.

**How it showed.** A primary had started with the flag, and was later replaced while it hung. A gateway without receipts started with `--accept-journals` and the old address. It
confirmed an overdraft, although another shard had the credit of the missing debit.

**Cause.** `Shard::is_journal_forced` read the flag for the lifetime of the process.

**Fix.** Once a gateway has verified the process, the flag counts only for a gateway that has a receipt of its journal.

**Cost.** If the receipts are lost, a shard with an accepted loss needs a restart with the flag, even if it still runs with it.

**Test.** `PaymentsShardTest.EarlierForcedStartExemptsNoJournalFromTheComparison`.

**Rejected.** Ending the exemption for every gateway: a comparison that is interrupted after the forced shard's `InitializeShard` could not finish.
`AcceptedLossOutlastsAnInterruptedComparison` covers that.
