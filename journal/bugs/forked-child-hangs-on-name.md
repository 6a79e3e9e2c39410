# A forked child hung on a name that its parent had resolved

**Found by** a model tester. Commit 5f3382d has it too.

**Symptom.** With 4,096 connections in the parent, 3 to 6% of the children blocked for ever in `open_session` of their own `Client`.

**Cause.** The child inherited the name's mutex while another thread held it.

**Fix.** One mutex guards all names, and `fork` holds it, as it holds that of the buffer pool. The tester's script now has no hang in 8,000 children.

**Cost.** Threads that use different names can wait for each other, during handshakes, route searches and redirects.

**Test.** `ForkTest.ChildReadsANameThatAnotherThreadWasChanging`.
