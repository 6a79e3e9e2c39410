# A backup with an interrupted copy blocks the takeover (open)

**Found by** `crpc-simulate-consensus --seed 77669595` at a7894c74.

**How it showed.** After the faults had ended, all three replicas reported "a takeover is in progress" for ever. No entry was lost.

**Cause.** Both backups had restarted. C had the entries 78 to 80, and gave up its state at the first chunk of a snapshot. The primary then restarted on an outdated disk that
ended at entry 17, and B's log ended at 62. C has the best log, but a process without a state cannot take over. A and B cannot fetch from it, because its log starts
after theirs ends. Only a primary orders another copy.

**Proposed fix, not tried.** C's data directory still has its checkpoint and log. It could load them again when its copy is abandoned and no primary is heard. By the same
reasoning, restarting C should end the outage.

**Test.** `KnownIssueConsensusSeedsTest.BackupWithAnInterruptedCopyAllowsATakeover`, an expected failure. It replays the seed, so a change of timing may make it pass without a fix.
