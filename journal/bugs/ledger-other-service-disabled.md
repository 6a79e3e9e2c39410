# Ledger: a replica disabled a single server of another service

**Found by** a model tester.

**How it showed.** A single server with `--service shard-b` got the address of a dead primary of `shard-a`. It refused every call until it restarted, and
the backup of `shard-a` refused lookups.

**Cause.** The [poll without a name](ledger-replacement-without-service.md) was an ordinary poll, so the server could not tell that its sender expected another name.

**Fix.** That poll has its own method, which only a server without replication and without a name registers. A named server cannot simply ignore polls
without a name: those of an unnamed pair must still stop it, because that pair's clients reach it.

**Cost.** None.

**Test.** `ReplicationStandalone.PollStopsANamedServerUnlessItExpectsAnotherName`.
