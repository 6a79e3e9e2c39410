# Ledger, open: a replacement without its flag serves until the first poll

**Found by** a model, as a limit of [its own fix](bug-ledger-replacement-without-flag.md).

**How it shows.** A replica restarts without its replication flag while the other is paused or cut off. After 200 ms it confirms updates on a new
ledger, until a poll arrives, and [again](bug-ledger-stray-poll.md) 10 s after the last one. A peer of 5f3382d never stops it after that time.

**Cause.** It has the command line of a single server, no disk, and has received nothing.

**Why it is open.** To refuse it is to refuse every single server. A mandatory flag or `initialize` for those would close it, but breaks every released
command line. A longer wait only moves the limit.

**Test.** `KnownIssueReplicationReplacement.RefusesCallsBeforeALatePoll`, an expected failure.
