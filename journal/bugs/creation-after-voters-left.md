# A shard was created with two members that had stopped

**Found by** `crpc-simulate --replication --seed 930015` at 976d4ebe.

**Cause.** The first primary was paused for 1.2 s with both votes in its socket. The voters stopped gracefully, after they had read a record that still had no members. The primary then
wrote them into the record, could seal neither, and the empty shard needed `crpc shard recover`. A delayed swap does the same, so no timeout on the votes can prevent it.

**Fix.** The first epoch needs no seal: it has no predecessor, and every log is empty. Its primary is therefore a surviving primary at once, and replaces lost members as usual.

**Test.** `MembershipTest.CreationOutlastsTheRestartOfBothVoters`.
