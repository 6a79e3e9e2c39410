# The tool did not ask a primary that had been replaced

**Found** by the consensus simulator, in 1 of 200,000 seeds. A primary had moved its own replica away, and had not handed over yet. The other replicas then lost their disks. `crpc shard recover` proposed an empty copy and named no better one, although that primary still ran with the whole log.

**Cause.** The tool asked the record's addresses, members and next members. The record's primary need not be any of those.

**Fix.** It asks the primary too.

**Test.** `ToolAsksAPrimaryThatIsNoMember` in `consensus_test`, and the simulator's check `recovery`.
