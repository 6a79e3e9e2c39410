# A reworded error made replicas diverge

**Found by** a model tester, with the script `error-text-diverges-replicas`.

**Symptom.** At the limit of completion records, an upgrade that changed only an exception's text lost hundreds of confirmed commands.

**Cause.** Apply rejected commands by the real size of the records, which includes error messages.

**Fix.** In entry version 2 each message counts as 400 bytes, and is cut to that length, as every response already was. The charged size is recomputed from a
snapshot's records, so their layout stays. Version 1 replays unchanged, so the rollout of this release itself must not reword errors.

**Cost.** A connection that has a failure among its records parses each run that it frees.

**Tests.** `TheWordingOfAnErrorDecidesNoRejection`.
