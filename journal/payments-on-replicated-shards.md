# The payments example on replicated shards

The [earlier example](payments-example.md) had a primary and a standby without an arbiter. Receipts, promotion tokens and three forcing flags tried to
tell which journal was the truth. It had grown to 2,727 lines and a README of 14.7 KB, and five known issues remained, three of which lost or repeated
confirmed transfers. On the replication layer it has about 990 lines, of which 340 read and check the old journals.

The idempotency key and the three steps stay, because a gateway can crash between two shards. Everything about roles and disks is gone.

## The state is a set of steps

Balances follow from the sets of debits and credits. So a snapshot, an import and a command are all the same `apply_step`, and merging journals is a set union,
which does not depend on their order or on the number of new shards.

The sets hold whole transfers, ordered by their key, instead of mapping a key to one decision. That closes a known issue without a special case: the first release
could debit two different transfers with one key, which blocked the upgrade for good. Both now import, and each repeats its own result.

Reproducing this with the released program showed one more effect. If both credits went to one shard, it took the second for a repetition, and the transfer was
settled without its credit. `import` makes such a transfer pending again.

## How the state gets in

| Option | Verdict |
|---|---|
| `import` writes data directories | The example would depend on the private disk format, and have to forge epochs and members. |
| It sends commands to shards that serve from the start | A gateway that starts too early confirms transfers on zero balances, and debits old ones again. |
| **It sends numbered pages, and a shard declines everything until its last one** | Chosen. A new deployment pays with one more command, `initialize`. A shard that was recovered from an empty copy also stays closed. |

Pages carry a checksum of the whole import, and shard 0 gets its pages first, so two different imports cannot mix.

## Is the set complete?

The second release recorded the shard count, and its gateway stored each journal's length. The first release recorded neither, and asking the operator for the count
did not help: the same wrong number in two places was a known issue. But each step lies on the shard `account % count`. So the true count divides the greatest common divisor of
`account - index` over all steps. If that equals the number of journals, no larger count fits, and no shard is missing. A few accounts per shard usually prove it.
Otherwise `import` refuses, until `--assume-complete`.

One case stays undetectable: an old copy of a journal that lacks only transfers within its own shard, if there are no current receipts. The files have no trace of it.
At first such a set imported without any flag, and `first_release/backup1` lost a transfer silently. Now every import needs the operator's word, at least `--assume-current`.

## Tests

The journals in `tests/payments/journals` were written by the two released programs; transfers were left pending by pausing their shards.
The first version of the test that crashes a process before each datagram took 47 s per seed, most of it in heartbeats during idle virtual time. With an election timeout of 250 ms, and no
wait after a confirmed transfer, it takes 5 s.
