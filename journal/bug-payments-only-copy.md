# Payments, open: the only copy of a journal is replaced while the gateway restarts

**Found by** a model, as a limit of its own fix.

**How it shows.** A shard without a standby starts on an old or empty journal, and the gateway restarts too. The lost transfers are forgotten.

**Cause.** No running process and no other disk knows how long that journal was.

**Why it is open.** An old journal is, byte for byte, what an ordinary restart at that earlier time found, and a transfer within one shard leaves no
trace elsewhere. To refuse it is to refuse every restart of the whole deployment. An empty journal could be refused by requiring a flag for each new one, but
that breaks every released command line, and leaves the old journal. A standby is the second copy that detects both.

**Test.** `KnownIssuePaymentsShardTest.RestartedGatewayDetectsAnOldJournal`, an expected failure.
