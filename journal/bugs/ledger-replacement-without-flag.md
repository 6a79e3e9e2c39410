# Ledger: a replacement without its flag confirmed debits on a new ledger

**Found by** a model tester.

**How it showed.** A primary restarted without `--replicate-to`. An account of 10,000 confirmed a debit of 9,000 before the restart and one
of 8,000 after it, and the backup kept answering from the first ledger.

**Cause.** A server without replication needs no `initialize`, and ignored the backup's polls.

**Fix.** A poll carries the caller's status. A replica gets data only from its peer's address, so a poll by one with data proves that the address belongs to a pair,
and the server refuses calls from then on. An empty replica with a wrong flag disables nothing. The server holds account calls for its first 200 ms, which
covers four of the replica's HELLOs. The backup [refuses lookups](ledger-stale-backup-lookups.md).

Requiring `initialize` or a flag of every single server would close the case without a wait, but break every existing command line.

**Cost.** A server without replication on a fixed port prints `listening on` 200 ms later, and each call has one more load and branch.
A [late poll](ledger-late-poll.md) remains open.

**Tests.** `Replication.ReplacementWithoutItsFlagRefusesCalls` and `ReplicationStandalone.CallWaitsForTheStartAndIsRefusedAfterAPollByAReplicaWithData`.
