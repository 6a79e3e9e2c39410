# A stream outlived its successor after its key was renamed and dropped

**Found by** a model tester, as a lead. A server renamed a writer's key and then dropped it. A writer with a new key of that name reopened the
stream, the earlier handler kept applying its backlog, and entries were applied twice.

**Cause.** A stream [reads its key's name](key-rename-breaks-stream.md) only when a call concerns it. If the key was gone by then, it kept
the name from before the rename.

**Fix.** An endpoint's key ring remembers the last name of each key that it has dropped.

**Cost.** One map entry per thread and key that the process has ever had.

**Test.** `StreamTest.NewStreamEndsTheEarlierOneAfterItsKeyWasRenamedAndDropped`.
