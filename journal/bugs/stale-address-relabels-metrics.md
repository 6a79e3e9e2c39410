# A stale address moved one service's metrics to another's label

**Found by** a model tester. After 10,000 calls to `balances/7` and 10 refused ones that expected `balances/8` at the same address, `balances/8` showed 10,010 calls and `balances/7` none.

**Cause.** The table had one row per address, and each connection attempt overwrote its service name.

**Fix.** Each service name at an address has its own row. A second model tester found that a name still took over the row of a server without one. Only a row without a successful call is named now.

**Test.** `ShardDiagnosisTest.SessionWithAStaleAddressHasItsOwnSeries`, `StaleAddressDoesNotNameTheSeriesOfAnUnnamedServer`.
