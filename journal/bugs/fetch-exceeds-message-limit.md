# A takeover never ended if its fetch exceeded `max_message_bytes`

**Found** by a model tester, with the script `fetch-exceeds-message-limit`. With a limit of 4 MiB, a backup that had missed commands of 0.7 and 3.6 MB won the election, and was still taking over 40 s later. No log line said why.

**Cause.** A batch ended with the entry that reached its size, so it could have 1 MiB plus the largest entry. The response failed silently, the candidate repeated the fetch for ever, and its seals kept the other backup from
taking over. The primary's batches could exceed the limit in the same way, which left a backup behind for good (the script `append-exceeds-message-limit`).

**Fix.** A batch takes a further entry only if that fits. A response that is too large is logged. A source of the previous release still sends such batches, so a candidate also gives up after eight election timeouts without progress.

**Wrong guess.** I expected the better log to win one of the next elections by chance. In 1 of 20 seeds the same candidate won them all, because its timer always fired first. It now defers to a better log once.

**Tests.** `FetchOfSeveralEntriesFitsALoweredLimit` and `RepeatedEntriesFitALoweredLimit` in `sharded_test`, and `CandidateWhoseFetchKeepsFailingLeavesTheTakeoverToTheBestLog` in `consensus_test`.
