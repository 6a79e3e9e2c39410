# Ledger, open: a replacement without its flag serves until the first poll

**Found by** a model, as a limit of [its own fix](ledger-replacement-without-flag.md).

**How it shows.** A replica restarts without its replication flag while the other is paused or cut off. After 200 ms it confirms updates on a new
ledger, until a poll arrives, and [again](ledger-stray-poll.md) 10 s after the last one. A peer of 5f3382d never stops it after that time.

**Cause.** It has the command line of a single server, no disk, and has received nothing.

**Why it is open.** Until a poll arrives, its command line and its input are those of a single server, which the released documents say serves. No rule can refuse the one and serve the other.
A longer wait only moves the limit.

**Undone attempt.** Commit c75f2c7 made a role mandatory (`--standalone`), and deleted the guard. Its tests passed, and a replica without its flag did not start. But the released command line of every
single server then failed, those of the fleet's procedures included, and `--standalone` at a pair's address confirmed updates even while the peer polled it. Whoever accepts
that break of compatibility can apply the commit again.

**Test.** `KnownIssueReplicationReplacement.RefusesCallsBeforeALatePoll`, an expected failure.
