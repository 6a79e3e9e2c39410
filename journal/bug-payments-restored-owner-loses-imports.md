# Payments, open: a restored shard loses the entries that were copied to it

**Found by** a model tester.

**How it shows.** Under 5f3382d, a short `--shards` put a transfer between two accounts of shard 2 into the other journals. The upgrade copied it to shard 2, which then returned on its earlier backup.
The comparison passed, the transfer was lost, and an overdraft was confirmed.

**Cause.** A journal that has recorded its count lists no misrouted entries, and digests skip them.

**Not tried.** Listing those entries of initialized journals too, whenever another journal has no count. Every interrupted upgrade would then scan whole journals within a call's timeout.

**Test.** `KnownIssuePaymentsUpgradeTest.RestoredOwnerOfMisroutedEntriesLosesNoTransfer`, an expected failure.
