# Payments: an upgrade recorded a shard list that omitted a shard

**Found by** a model tester.

**How it showed.** Three shards of 5f3382d had confirmed a transfer of 900 from account 2. The upgraded gateway listed two of them, and debited it again when it was
resubmitted. That happened if the omitted shard shared no settled transfer with a listed one, or if `--force-primary` and `--accept-journals` explained the difference as a loss.

**Cause.** 5f3382d stored its count nowhere, so the gateway's list was the only source, and the listed journals can equal those of a smaller deployment.

**Invariant.** A journal that the first release may have written records only a count that both the gateway's list and its own shard's `--shard-count` state.

**Fix.** `Shard::needs_shard_count`. No other flag overrides it, and the refusal does not suggest the gateway's number. An unused shard's journal is empty, like a new one,
and all listed shards may be unused. So a shard that creates its journal first creates `JOURNAL.created`, and only such a journal, without transfers, needs no flag.

**Rejected.** Requiring the flag of non-empty journals only: the first reproducer has none in its list. Keeping "this process created the file" in memory: a new shard that restarts
before its first gateway would need the flag. A first entry as the marker: a standby's journal must be a prefix of its primary's.

**Cost.** The upgrade has one more required step. So has a new deployment whose empty journal files exist in advance. One empty file beside each new journal.

**Tests.** `PaymentsUpgradeTest.OmittedShardWithoutSharedTransfersIsDetected`, `OmittedShardIsNotTakenForAnAcceptedLoss`, `JournalOfTheFirstReleaseNeedsTheShardCountOnce` and
`JournalThatReplacesANewOneNeedsTheShardCount`. The fixture passes the flag. Four tests of short lists pass the wrong number in both places, so that they still exercise the comparison.

**Still open.** With the same wrong number in both places, every listed process has the files and flags of a correct smaller deployment, which must be served, and the omitted shard calls
nobody. `KnownIssuePaymentsUpgradeTest.SameWrongShardCountInBothPlacesIsDetected`.
