# Two recoveries of one backup had the same epoch

**Found** by a model tester, with the script `repeated-recovery-reuses-epoch`. One backup was restored and recovered twice, the second time without the third machine. That one returned with the entries of the first attempt, and supplied a snapshot. The only correct replica stopped as "not deterministic", and the shard served wrong balances.

**Cause.** A recovery on an outdated store added 1,000 to the epoch that it knew, so equal inputs gave an equal epoch. Logs are compared on the assumption that one primary wrote each epoch.

**Fix.** Every recovery uses `(max(unix_seconds, (known >> 20) + 1) << 20) + random(2^19)`. The upper part is the *generation*. It exceeds that of every epoch which the store, the replica or the tool knows. The time orders two recoveries that know nothing of each other, and the random part separates them if the clocks fail to.

**Not chosen.** A random gap alone lets the discarded history win half of the time ([the next bug](returning-replica-outranks-recovery.md)). An id of the recovery would change the formats of the record, the messages and the log, which the previous release must still read.

**Cost.** Epochs have 16 digits after a recovery. They stay below 2^53, so JSON and Prometheus keep them exact. Two recoveries of one backup in the same generation still collide with a probability of about the number of their takeovers over 2^18. They share a generation only if the clocks show the same second, or are both behind the backup's generation.

**Tests.** `RepeatedRecoveryOfOneBackupHasAnotherEpochEvenAtTheSameTime` in `consensus_test`.
