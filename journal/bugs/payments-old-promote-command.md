# Payments: the first release's `promote` skipped the receipt check

**Found by** a model tester.

**How it showed.** The `promote` command of 5f3382d promoted an upgraded standby that lacked a confirmed debit.

**Cause.** Its empty request parses as a receipt of no entries, which every journal contains.

**Fix.** The standby refuses that receipt. No gateway returns it.

**Cost.** An upgraded standby needs the upgraded command.

**Test.** `PaymentsRoleTest.RequestWithoutAReceiptPromotesNoStandby`.
