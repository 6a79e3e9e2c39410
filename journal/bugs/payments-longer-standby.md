# Payments: a standby with a longer journal unblocked a primary on an old backup

**Found by** a model tester.

**How it showed.** After an outage, a primary started on a backup without its standby, and refused calls until that one answered. The standby had a confirmed
debit that the backup lacked. The primary then served, and confirmed an overdraft.

**Cause.** Any answer with a journal and no higher epoch counted as proof that the primary's journal was current.

**Fix.** `ReplicaState` carries a receipt, and `Shard::compare_journal` judges every answer of a peer. A peer of the same epoch with entries that the journal lacks
makes the process refuse calls. Lengths would not do: the role entries of each start lengthen the old journal.

**Cost.** A former standby that was started as a primary of the same epoch, and wrote an entry, stops the real primary until its journal is deleted.

**Tests.** `PaymentsRoleTest.FormerStandbyWithEntriesThatThePrimaryLacksStopsIt` and `PromotedStandbyOnAnOldBackupYieldsToNoStandby`.
