# A large command that failed made its client report a rollback

**Found by** a model tester, with the script `failed-large-command-reports-rollback`. It was a regression of the [client's witness](../client-witness.md), and was never released.

**Symptom.** A command of several datagrams timed out during its upload. After the next takeover the client got no answer, and all replicas reported a loss.

**Cause.** The exchange recorded a success wherever `finish_call` had the status `ok`. A failed call whose fragments are still in flight ends there a second time, with an empty completion, whose status is `ok`.

The simulator counted each report as a violation, and passed 1,500 seeds. But all of its methods had their own Prepare, so no client ever recorded a success.

**Fix.** A success is recorded only where a response arrives. The simulated workload now has a method of `register_command`, with which 7 of 300 seeds failed before the fix. A chaos run fails on any such report too.

**Cost.** None.

**Test.** `RollbackWitnessTest.LargeCommandThatFailsDuringItsUploadIsNoCommit`.
