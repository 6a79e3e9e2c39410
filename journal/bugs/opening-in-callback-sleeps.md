# Opening a sharded session in a callback could stop the endpoint's thread for 10 s

**Found by** a model tester, by reading.

**Cause.** Only the refusal of a blocking request to a seed told the constructor that it must not block. With a host name that had no
address there was no request, so it slept between rounds until `open_timeout`.

**Fix.** Without `shard_count`, the constructor first checks that its thread may block. It costs nothing.

**Test.** `ShardedTest.OpeningInACallbackFailsAtOnceAlthoughNoSeedResolves`.
