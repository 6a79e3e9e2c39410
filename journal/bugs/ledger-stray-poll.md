# Ledger: one late poll disabled a single server for good

**Found by** a model tester, as a lead, before the change was released.

**How it showed.** A single server took the address of a retired pair's member. The other member, paused until then, polled it. The server refused
calls until its restart, which discards its ledger.

**Cause.** The [guard's](ledger-replacement-without-flag.md) refusal was final, also for a server that had confirmed updates.

**Fix.** A server that has served resumes 10 s after the last poll, so the operator keeps either ledger by stopping the other process. One that was
stopped during its start has nothing to lose, and stays stopped.

**Cost.** After a [late poll](ledger-late-poll.md), a replacement without its flag serves again if the replica is silent for 10 s.

**Tests.** `ReplicationReplacement.ServerThatHasServedResumesAfterThePollsEnd` and `ServerThatNeverServedStaysStoppedAfterThePollsEnd`.
