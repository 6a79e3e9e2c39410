# Ledger: a backup answered stale balances while its primary was silent

**Found by** a model tester.

**How it showed.** A primary was initialized with another backup, and the old backup refused lookups. When the primary paused for over
500 ms, the old backup answered 9,999 for an account whose confirmed balance was 3,000.

**Cause.** The backup tested only the result of its latest poll, which a failed poll overwrote. A peer with another role or account count did not
count as a conflict at all.

**Fix.** A replica remembers that its peer's address had another ledger, until the pair is synchronized again.

**Cost.** None in a healthy pair. A backup that never hears from the new primary still cannot know of its ledger.

**Test.** `ReplicationConflict.BackupRefusesLookupsWhileItsPrimaryHoldsAnotherLedger`.

A [lease](ledger-isolated-backup.md) has since replaced this rule.
