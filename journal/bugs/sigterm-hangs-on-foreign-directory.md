# A replica on another cluster's directory never exited after SIGTERM

**Found by** a model tester, with the script `sigterm-hangs-on-foreign-directory`.

**Cause.** A process could leave only with a current record or its primary's permission, and accepts neither from another cluster.

**Fix.** A process may also leave if the store has answered without a record of its shard, it has never read one, and no primary has counted it. It cannot be a member then.

**Test.** `StoreErrorTest.ProcessOnTheDirectoryOfAnotherClusterCanLeave`.
