# A candidate repeated its fetch until the link carried little else

**Found** by a model tester, with the script `takeover-fetch-retries-collapse`. A backup behind 500 Mbit/s lagged by 16 entries of 6 MiB, and won the election. The link needs 1.7 s for those, but no call succeeded for 29 s or more,
and the other backup sent 1,410 MiB.

**Cause.** The candidate sent its fetch again after each election timeout, and started over after two. Each repetition got a full response, and the next entry waited behind them all.

**Fix.** It repeats a fetch only when no answering connection still carries it, as the primary [does with entries](entries-time-out-on-a-slow-path.md). The source of a snapshot had the same mistake with its chunks. A source that
stops answering seals is still given up after two timeouts, because its transport keeps answering while its log thread hangs.

**What the test found besides.** One entry still arrived twice. A replica tests a peer's log port with a duplicate of a request, and had used the fetch for that.

**Not chosen.** Preferring the backup that lacks fewer bytes gains nothing: with two replicas left, the first commit needs the same bytes on the same link.

**Tests.** `FetchOverASlowLinkIsNotRepeated` and `SnapshotChunkOverASlowLinkIsNotRepeated` in `sharded_test`.
