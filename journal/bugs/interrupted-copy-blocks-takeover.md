# A backup with an interrupted copy blocked the takeover

**Found by** `crpc-simulate-consensus --seed 77669595` at a7894c74.

**How it showed.** After the faults had ended, all three replicas reported "a takeover is in progress" for ever. No entry was lost.

**Cause.** Both backups had restarted. C had the entries 78 to 80, and gave up its state at the first chunk of a snapshot. The primary then restarted on an outdated disk that
ended at entry 17, and B's log ended at 62. C has the best log, but a process without a state cannot take over. A and B cannot fetch from it, because its log starts
after theirs ends. Only a primary orders another copy.

C never needed that snapshot, which was of entry 80. A late append had matched its log only up to 77, it reported that index, and the primary had compacted entry 78.

**Wrong guess.** The first plan was to load C's checkpoint and log again when a copy is abandoned. That needs a storage that reads its log back while it is open, and keeps the needless copy.

**Fix.** A log that contains the snapshot's position matches the primary's up to there, so the recipient reports that index, and the copy is obsolete. A process therefore gives up its state only if it lacks a
committed entry. The best log of a takeover quorum has every committed entry, so its holder has a state, and can take over.

**Tests.** `SnapshotTest.HolderOfTheBestLogKeepsItsStateAndTakesOver` scripts it. `BackupWithAnInterruptedCopyAllowsATakeover` replays the seed.
