# Payments: an upgrade in another directory served an empty ledger

**Found by** a model tester.

**How it showed.** All upgraded shards started in a new directory, with relative `--journal` paths. All balances and idempotency keys were gone, an overdraft was confirmed, and nothing was logged.

**Cause.** Each shard created a journal, and empty journals match each other.

**Fix.** `--shard-count` states an upgrade, so a shard with that flag and a new, unused journal refuses calls, unless it has `--force-primary`.

**Cost.** A new deployment must omit the flag. Without it, wrong paths and a new receipt directory still look like a new deployment.

**Test.** `PaymentsUpgradeTest.WrongJournalPathOfEveryShardIsDetected`.
