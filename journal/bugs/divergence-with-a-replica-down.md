# Two replicas diverged unnoticed while the third was down

**Found by** a model tester in an [earlier check](../replication-check.md), after which it was only documented.

**Symptom.** A backup with other results than the primary kept running, and could become the primary or the third replica's source.

**Cause.** The comparison needed both other checksums.

**Fix.** A backup stops if it has differed from the primary for two rounds, and the third replica has not confirmed it. Nothing shows which of the two is wrong,
but clients have the primary's results, so its state continues their history. Three different checksums were already treated so.

Rejected: refusing calls until the third returns. It would copy the backup's state, and then outvote the primary.

**Cost.** The shard refuses calls instead of serving with two different states, and in memory needs `crpc shard recover`.

**Tests.** `ChecksumComparisonTest.*`.
