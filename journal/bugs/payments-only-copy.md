# Payments, partly open: the only copy of a journal is replaced while the gateway restarts

**Found by** a model, as a limit of its own fix.

**How it showed.** A shard without a standby starts on an old or empty journal, and the gateway restarts too. The lost transfers are forgotten.

**Cause.** The gateway kept its receipts in memory, so no running process and no other disk knew how long that journal was. This also let it use
[a backup with its own promotion](payments-own-older-promotion.md) and [a revived old primary](payments-standby-revives-old-primary.md).

**Fix.** `Gateway::call_shard` stores each new receipt in a `ReceiptFile` before it returns the answer. So a debit's receipt is on disk before the credit
begins. The next process sends it with every call. The directory has a default, so the released command lines work.

The stored receipt can only cause a refusal. It does not become `latest_receipt`, which ends the start delay, allows `promote` and skips the revocation of
tokens: the file may be old too, and does not hold the pending promotions. No execution that was refused before is admitted now.

**Cost.** The gateway needs a writable directory. It makes up to three `fdatasync` calls for a transfer, on its client's thread. With all processes on one disk
and three cores, in three alternating runs, one frontend fell from 287-291 to 193-211 transfers/s, and eight from 1,023-1,178 to 739-826.
To accept a loss, the operator also deletes a file. A shard of 98e6d81 ignores the stored receipt; the gateway then compares only the lengths.

**Not built: receipts in the other shards' journals.** A decline, a transfer within a shard and a deployment with one shard write to no other journal. A restarted
gateway would have to ask all shards, and as a dead one must not block the others, a timeout would count as a passed check. It would narrow the open case,
and pass its three tests, but not close it.

**Limit.** The gateway loses its receipts too, as on a new machine, and no process with a newer journal reaches the shard. Take one shard. In one execution,
nothing happened after the backup, and the shard and a new gateway start; the released README promises service whichever process crashes. In the other,
transfers followed, and then the backup was restored. Every remaining disk and every message is the same in both, so no rule serves the first and refuses the second.
The gateway now [refuses both by default](payments-gateway-without-receipts.md).

**Tests.** `PaymentsShardTest.RestartedGatewayDetectsAnOldJournal` and `DebitIsNotCreditedUntilItsReceiptIsStored`, `PaymentsReceiptFileTest`, and
`test_restarted_gateway_detects_an_old_journal`. The tests of the shards' own checks now call `lose_gateway_disk`, because the stored receipt would hide
their failure.
