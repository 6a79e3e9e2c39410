# A shard was created with two members that had stopped

**Found by** `crpc-simulate --replication --seed 930015` at 976d4ebe, and again by seed 31032177 at ba855cdc.

**Cause.** The first primary was paused for 1.2 s with both votes in its socket. The voters stopped gracefully, after they had read a record that still had no members. The primary then
wrote them into the record, could seal neither, and the empty shard needed `crpc shard recover`. A delayed swap does the same, so no timeout on the votes can prevent it.

**First fix.** The first epoch needs no seal: it has no predecessor, and every log is empty. Its primary is therefore a surviving primary at once, and replaces lost members as usual.

That treated the effect. In the second seed the first primary stopped gracefully too, while its own swap was delayed, and the record then named two processes that had stopped.

**Second fix.** A vote counts only for the revision that the voter knew. A voter that is stopping swaps the record with itself, and stops once it has read a higher revision. No swap that
has used its vote can land after that. It first waits four election timeouts, so that a creation under way usually wins; nothing depends on that wait. The first fix stays, for voters that crash.

**Tests.** `MembershipTest.CreationOutlastsTheRestartOfBothVoters`, `LateCreationLandsOnNoProcessThatHasStoppedGracefully` and `CreationUsesNoVoteThatWasRevoked`. The consensus simulator's `leave` check
had excluded processes that stop before the creation, and now includes them.
