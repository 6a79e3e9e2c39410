# Payments: the summary of a very long forced journal timed out for ever

**Found by** a model tester.

**How it showed.** Two shards shared 15 million transfers, and one had lost 100. With both flags the gateway logged a timeout, and no shard moved money.

**Cause.** A request for digests reads the whole journal, but had the default timeout of 1 s. So had the search for misrouted entries.

**Fix.** The timeout of the comparison's calls starts at 1 s, and is multiplied by 4 after each timeout, up to 1,024 s.

**Cost.** The shard repeats the work of the calls that timed out. With 20 million transfers on three shared cores, the first transfer came 31 s after the start of the gateway. Without the fix none came in 90 s.

**Test.** `PaymentsUpgradeTest.SlowSummaryBlocksNoUpgrade`, in which each of those calls takes 45 s of virtual time.

**Failed attempt.** A fixed timeout of 10 minutes. A call to a shard that died and then moved kept the next comparison waiting. `ComparisonResumesSoonAfterAShardReturnsOrMoves` fails with it.
