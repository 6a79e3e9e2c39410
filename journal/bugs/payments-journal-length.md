# Payments: a journal of the right length lacked a confirmed entry

**Found by** a model tester. The model that fixed it found the case of the decline.

**How it showed.** A primary on a backup that lacked one credit appended a `STANDBY_CHANGE`, passed the gateway's check, and lost 700.

**Cause.** The gateway knew only the journal's length, and learned nothing from a decline, which was an error without a receipt.

**Fix.** A receipt also has the checksum of the entry at that position, which covers all earlier ones. The shard reports a decline in its receipt,
and the gateway turns it into the error. Counting only transfer entries was rejected: a promotion must also see a missing `STANDBY_CHANGE`.

**Cost.** Two checksums for each call. A shard's audit log and statistics show a decline as `ok`; the gateway's are unchanged.

**Tests.** `PaymentsRoleTest.RoleEntriesHideNoLostEntry` and `PaymentsShardTest.ShardOnAnOldJournalReversesNoDecline`.
