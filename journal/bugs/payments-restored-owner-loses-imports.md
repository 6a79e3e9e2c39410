# Payments: a restored shard lost the entries that were copied to it

**Found by** a model tester.

**How it showed.** Under 5f3382d, a short `--shards` put a transfer between two accounts of shard 2 into the other journals. The upgrade copied it to shard 2, which then returned on its earlier backup.
The comparison passed, the transfer was lost, and an overdraft was confirmed.

**Cause.** A journal that has recorded its count listed no misrouted entries, and digests skip them.

**Fix.** Whenever a journal has no count, the gateway also sends it the misrouted entries of those that have one. If it lacks any, it is refused, unless it is forced; then it imports them.
A source without such entries is not scanned.

**Cost.** One call per initialized shard in such a comparison.

**Test.** `PaymentsUpgradeTest.RestoredOwnerOfMisroutedEntriesLosesNoTransfer`.
