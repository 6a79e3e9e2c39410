# Ledger: a replacement that also lacked its service name confirmed debits

**Found by** a model tester.

**How it showed.** The primary of a named pair restarted with neither `--replicate-to` nor `--service`, and served a new ledger.

**Cause.** The backup's poll expected the name, so it never reached the [guard](ledger-replacement-without-flag.md). Nor did the guard act on a
poll of 5f3382d, which carries no status.

**Fix.** After `wrong_service` the poll is repeated without a name. Only the answer of a server without replication counts, so a replica of another
service never becomes the peer. A poll without a status stops a server during its first 200 ms, when it has no data to lose.

**Cost.** Two calls for each poll while the peer's name is wrong. An empty replica of 5f3382d with a wrong address, or an `initialize`, can stop a starting server.

**Tests.** `ReplicationReplacement.*`.
