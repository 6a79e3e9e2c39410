# A stale address moved one service's metrics to another's label

**Found by** a model tester. After 10,000 calls to `balances/7` and 10 refused ones that expected `balances/8` at the same address, `balances/8` showed 10,010 calls and `balances/7` none.

**Cause.** The table had one row per address, and each connection attempt overwrote its service name.

**Fix.** Each service name at an address has its own row.

**Test.** `ShardDiagnosisTest.SessionWithAStaleAddressHasItsOwnSeries`.
