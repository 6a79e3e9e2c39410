# Agreement on a shard's log

The earlier pairs of a primary and a backup had no arbiter, so a takeover needed an operator and could lose confirmed updates. The goal was three replicas that
fail over within 100 ms, at an entry every 50 to 100 us. [How replicas agree](../docs/agreement.md) describes the result, and
[the simulator's entry](agreement-simulation.md) how it was checked. Times here are virtual unless stated.

## The store decides who leads, and the replicas decide what is committed

Raft alone would need no store, but a process without a disk forgets its votes, and a shard whose members are process lives changes members at every restart.
With one compare-and-swap register per shard, an epoch has one primary by construction, and a change of members is one write. The price is one swap per takeover.

Before any of this code, the rules were explored in a model without time or snapshots, in which 28 plausible misreadings each failed. What follows are the
choices that the model left open.

## Choices

**No backoff before the first swap.** Raft randomizes its timeout, because split votes cost a whole further timeout. Here two candidates swap the same revision, and
exactly one wins. So both start after exactly `election_timeout`, and only repeated pre-votes are spread at random.

**Heartbeats carry the age of the primary's majority.** A primary that can send but not receive would otherwise keep its backups quiet for ever. A flag "I have no
majority" was the first idea, but it adds the primary's timeout to the backups', 100 ms in all. With the age, both run at once.

| Fault, worst of 20 seeds, half with disks | Longest time without a commit |
|---|---|
| Primary killed, or paused | 58.5 ms |
| Primary cannot receive | 63 ms |
| Handover | 1 ms |
| Backup killed | 2 ms |

These have round trips of 0.1 to 0.2 ms, 1% of messages up to 2 ms late, and swaps of up to 4 ms.

**Timers count run time.** Each poll advances the protocol's clock by at most two heartbeat intervals. That one rule covers pauses, clock jumps in both directions and an
overloaded thread, and no timer has a special case for them.

**A log is described by the end of each epoch.** Raft finds the last common entry by probing backwards. A list of a few positions gives it in one message, to the primary and
to a candidate alike. The list has no limit: a truncated one could send a snapshot that is older than the recipient's committed entries.

**A candidate never installs a snapshot.** If the best log no longer has the entries that it lacks, it gives up, and that log's holder takes over. Backups retain what the
primary retains, so this needs a backup that was already waiting for a snapshot.

**One Buffer per entry.** The caller leaves 128 bytes before the payload, and the same Buffer is the log's entry and the message to both backups. Only a peer that is behind
gets copies, in batches. A backup keeps entries that arrive early, so reordering causes no retransmission: 2,000 entries at 50 us, with up to 5 ms of reordering, were each sent once.

**A request that wrote nothing is answered at once.** If every response waited for the sync, a sync of over 50 ms would look like silence, and each takeover would be
overtaken by the next. A takeover with syncs of 300 to 400 ms needs one epoch.

**Moves are declarative.** The record has the addresses at which replicas should run, and the primary works toward them. A request to the primary was the alternative, but
would be lost at a takeover, and the new process could not find its shard.

**Every snapshot is one kind of copy,** from a live state to a state, a data directory or both. Serving stored checkpoints would save one serialization in three, but needs a
second source, and keeps a file and the log after it alive. A process sends chunks to itself for its own checkpoint.

**Snapshots are read in place.** Reading into a second state and swapping would make an aborted copy harmless, at twice the memory. Instead the state is marked as missing. The
log is untouched until the last chunk, so the process can still be sealed and supply entries.

**The log may grow by half of what is copied.** A fixed limit must be sized for the largest state, or it stops the primary until the copy ends. This rule needs no size in
advance, and makes the recipient gain on the primary.

**Recovery writes a record with one member.** The rest is then the ordinary rebuild by a surviving primary, and the old members can never form a majority again. Records are ordered by epoch
before revision, because a recovery may continue a restored store whose revisions are lower.

On real processes, in one run of a build with assertions on a busy 32-core machine, a backup that restarted empty was a member again after 2.8 s, with 2 GB of state and 100,000 calls/s. No call failed, and the source's
peak memory was 33 MB above the others'.

## Counterexamples that changed a rule

| Found by | What happened | Rule now |
|---|---|---|
| Simulator, 1 seed in 30,000 | A primary that was writing a snapshot kept confirming queries, on a state that its backup had passed. | It does not serve meanwhile. |
| Simulator, about 1 in 1,000 | A process stopped at once because its record did not list it, but a newer record did. Another member had the permission to stop, so two were gone. | A process that any primary has counted needs a permission, unless its address has left the record. |
| Simulator, 1 in 2,000 | A backup got the permission while its own handover was landing, became the primary, and let a second member go. | A primary with that permission gives none. |
| Simulator, 1 in 200,000 | A process whose snapshot was aborted could apply nothing, so it refused entries at its limit. In the next epoch its log then never matched, and only a matched process gets a snapshot. | A refused batch still matches the log. |
| Simulator, 1 in 1,000,000 | Late entries caught a backup up while it was reading a snapshot, and it acknowledged further ones. The other backup fell behind and began to read a snapshot too, and the primary crashed. Two members were alive, and neither had a state. | A process without state stores no entries, and one that has caught up refuses the snapshot. The other backup then always has its state and every committed entry. |
| Simulator, 1 in 2,000,000 | The store was restored to a record from before a move, and the primary refused the recovery because its address was not in it. | A recovery keeps the newest addresses that the process knows. |
| A model tester, on real processes | All three directories were restored from backups of epoch 1, with a current store. The cold start succeeded, and 4,803 confirmed updates were gone without a word. The model and the simulator allow only one outdated disk. | Each swap records a committed position, and no takeover starts from less. |
| The whole-stack simulator | Two processes voted for the creation and stopped gracefully before its swap landed. The empty shard needed an operator. | A voter waits for a later read of the record. |
| Writing the seeded bug "a change is never abandoned" | A joiner that answered heartbeats but got no entries stalled all commits. It counted as current, because the commit index that it lagged behind had stopped too. | A change waits half an election timeout, and is repeated only after the joiner has progressed. |
| A test of a hung disk | The process with that disk fell behind, got a snapshot that it could not store, and the limit on the log's growth stopped the primary until the copy timed out. | Calls never wait for a stalled copy, and a process with unsynced entries gets none. |
| Reading the code | A candidate waited for ever for entries from a process whose heartbeats arrived. | After two timeouts it chooses again without that process. |
| Reading the code | Any progress reset the retransmission backoff, so on a slow link each chunk would have caused the repetition of 16. | The backoff stays. |

The rule that the first epoch needs no seal was added after the model. A copy of the model with that rule, in which a live first primary must always make progress, passes 3 million schedules. In 12,579 of them it
started without a live majority. Two controls fail: with a seal in the first epoch, 16 of 5,000 schedules make no progress, and without one in the second, 200 of 1,940 lose or change an entry.
The model does not have [the two swaps of a move](restored-backups.md#rollbacks-of-whole-disks), or a rollback of the store.

## Wrong guesses

- I expected the hard bugs in takeovers and joint quorums. The simulator found none there; four of the eight that simulators found were in the graceful stop, which the model did not have.
- I had convinced myself that reading a snapshot in place was safe, because a backup needs one only if the other has everything. That holds when the copy is ordered, but not when its first chunk arrives.
- "Abandon a change when the joiner is no longer current" looked like enough. Being current was defined against a commit index that the change itself held back.
- Slowing the primary for a copy seemed harmless, since a copy without progress is abandoned. At 200 MB/s the allowance lasts 2.5 s, and the timeout is 10 s.

## Limits

- Restored stores and directories went unnoticed at first; [a later entry](restored-backups.md) has what is detected now.
- A process stops without a permission once its address has left the record. If the operator puts the address back while the primary is paused, the stopped process can still become a member, as if it had crashed. The simulator's check of graceful stops excludes this.
- A takeover restarts a copy, even one of 8 GB.
- An application that is silent for long before its first chunk, or after the last, cannot be copied while the log grows by over 1 GiB in that time.
- The source of a copy applies its backlog before it can serve, so a takeover during a long rebuild has a longer gap.

## A stop right after a crash

Two of 25,000 seeds of the whole-stack simulator let a member stop 4 to 27 ms after another had crashed, and the shard then needed a recovery. The crashed one still counted as
current, because it had answered within an election timeout. The permission now also waits until each member has answered a heartbeat that left after the request.

A model tester then found that a member whose `fdatasync` hangs looks current too, until it lags by many megabytes. Each member must therefore also have stored what was
committed at the request, and a primary hands over after 40 election timeouts without progress of its disk.

Both seeds were read again later. In 415061 the stop came 19 ms after the crash, and in 417515 16 ms after it, so both are this bug.

## A rolling restart during a replay

One rolling restart on real processes had gaps of up to 416 ms, with commands of 400 ms in the log. A restarted replica applies its log again. It answers between the long commands, so it
became a member, and it counted as current because its backlog had few bytes. The primary then handed over to it, or let the other backup stop.

The first two attempts to reproduce this passed. In memory the replica gets a snapshot and replays nothing, and with only long commands it finishes before it joins. With 150 commands of 1 ms between
them, calls failed after their timeout of 1 s. The primary now times how long each backup takes to apply what it knew to be committed, and relies on it only if that is within an election timeout.
The longest call of that test then takes under 50 ms. Under a lasting overload a backlog never shrinks, so the primary stops waiting once a round is no longer a quarter shorter than the previous one.
