# After an accepted loss, a credit of the payments example can lack its debit (a limit)

**Found by** a model tester, with the script `payments-recovery-creates-money`. `crpc shard recover` lost a confirmed debit whose credit was on another shard. The account spent again, and the repeated
transfer was declined. After a lost second under load, repeating all transfers left a surplus of 21,000 to 29,000.

**Cause.** A command changes one shard, and so does a recovery. The operator has accepted the loss of the debit, and the funds that it needs are gone.

**Why it stays.** No rule of the example can undo that. Booking the debit anyway breaks the overdraft limit, and taking the credit back breaks the destination's. That is the operator's decision.
The example's README now says so, and the gateways' audit logs list the transfers to compare. A command that makes the comparison was not built.
