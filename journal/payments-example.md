# The payments example keeps its sum

Users copy this example, and it created and lost money. A simulation that crashes one process before each datagram of a
transfer of 250, and cuts the bytes that a shard has written since its last datagram, failed on all five seeds:

| Fault | Balances (source, destination) | Cause |
|---|---|---|
| A torn journal line | -2, 250 | `1 10 -2` is a valid prefix of `1 10 -250` |
| The frontend crashes between the legs | -250, 0 | Only the frontend knew of the transfer |
| An id is reused with another destination | -100, 100, and 100 on a third shard | Each leg checked only the id |
| Two source accounts use one id | -100 and -30, but only 100 credited | The second credit looked like a duplicate |

The frontend also reported `not_executed` for a transfer that an earlier process had half done, and read the amount `2.50` as 2
with the traceparent `.50`.

## Who completes a half-done transfer

| Option | Verdict |
|---|---|
| The frontend stores the transfer and repeats it (the earlier design) | The sum depends on a client's disk and on its not giving up. |
| The gateway keeps a journal | Makes the gateway stateful, and a second gateway cannot take over. |
| The source's shard calls the destination's | Every shard needs a client, the shard map and a key that may credit. |
| The source's shard lists its pending transfers, and any gateway completes them | Chosen. The record is the debit itself, so the two cannot disagree. It costs a third call and a third write per transfer. |

These were compared by reasoning; only the first and the last were built.

## The idempotency key

A global id cannot be checked before the debit, because two uses of it may have different source shards. Scoping the id to the
source account lets one shard decide, and compare the whole request. The credit uses the same key.

## The journal

A newline alone detects a truncated line, but not one whose sectors reached the disk out of order, so each line has a CRC-32.
Only the last line may be invalid, and only [as a torn write leaves it](bugs/payments-corrupt-last-line.md): another was confirmed, and dropping it would lose money silently. For the same reason
nothing is appended after a failed write. SQLite would have hidden all this, at the price of a dependency for one example.

## The standby

The example also had to show streams, redirects and replaced addresses, and stay right. Each rule closes one way to lose a confirmed transfer:

| Rule | Without it |
|---|---|
| Reads wait for the standby too | The gateway lists a debit that only the primary has, and credits it. After a failover the debit is gone, and money was created. |
| Promotion is a journal entry, which [promotes only the process that wrote it](bugs/payments-backup-promotes-standby.md) | Promotion by a restart with other flags is shorter, but cannot check that the standby has caught up. A marker file can outlive its journal. |
| The stream starts with the standby's last entry, and each entry holds the previous checksum | An old primary that returns as a standby keeps an unconfirmed debit. Comparing the last entry alone is not enough, because a repeated transfer puts the same entry in both journals. |

Seeded bugs confirm that a test fails without each rule. The one exception is the standby's explicit rejection after its promotion: the
promotion entry already makes the next entry differ. The line stays, because a reader should not have to deduce the fence. The history
check with three failovers passed 299 seeds. A reviewing model found that a field of a newer frontend was written to the journal by
its number, which the text format cannot parse, so the shard could not restart.
