# Outcomes of calls across a takeover

**Problem.** When a primary fails, each call in flight was either committed or not, and its client cannot tell. Repeating it may debit twice, and giving up
leaves it `unknown`. A transmitted call never moves to another connection, so the next primary has to state the outcome.

**Design.** Applying a command leaves a completion record on every replica, as in RIFL. The client resolves its calls through the log, which fences their
connection. [Replicated services](../docs/replication.md#how-a-call-keeps-its-outcome) has the result; this entry has the choices. Unless a figure is given, they
were decided by counterexample and not measured.

## When a connection enters the log

A resolution for a connection that the log does not have is ambiguous: the connection never committed anything, or it has expired.

| Option | Outcome |
|---|---|
| The primary logs an opening with the connection's first command, and an absent connection is `unknown` | Safe, but a client that connects just before a crash has `unknown` calls after an ordinary takeover. |
| The same, but an absent connection is `not_executed` and gets a tombstone | Unsafe. The tombstone must expire, and a primary that was paused for longer can be elected again and run a late request. |
| The same, with a stamp of the log's time from before the first call | Safe, but needs a stamp in the handshake and a recent one at each client. |
| Per incarnation, the highest connection id that has expired | Needs ordered ids, rejects an old idle connection, and never frees its own record. |
| **The client opens the connection with a call, and sends no other until that has committed** | Chosen. The opening precedes every command and resolution, so absent can only mean expired. It costs one commit per connection. |

The explicit call removed more than it added. The proof is 16 random bytes of the client, so the key schedule exports nothing. Apply assigns the handle, so entries
need no incarnation. A backup refuses the opening, so it gets no application call. A session that never opens its connection still works, without records.

## A primary that stops serving

Its queued commands may still be committed by a successor, so it may not refuse them. It could keep them, and answer if it serves again. But a client whose
calls have PENDING does not look for another primary. So there is one rule, also for a primary that has only lost its majority: it closes the connections of its
undecided commands, and refuses the other calls. A connection is usable only in the period of service that opened it. That is not needed for one effect, since the
fence is in the log. But each new period starts the expiry of all earlier connections, and a call on one of them could not be resolved later.

## Freeing records

A run of commands carries the sequence below which the client has every outcome of a held call. The watermark is not that, because it passes a call at PENDING.
Records are stored as the runs in which they were applied, and freed from the front.

The first plan was to refuse calls on the sockets while records exceed a limit. That deadlocks, because acknowledgements travel with commands. Apply therefore
takes a run's acknowledgement first, and then rejects its commands, by constants that are part of the entry format.

`resolution_timeout` was 60 s at first. A client can notice the death of an idle connection as late as `idle_timeout` plus `give_up_timeout`, 90 s, so it is 5 minutes.

## Exceptions and divergence

An exception of `apply_command` is a result, the same on every replica. The checksum of results omits error messages, or a reworded message would stop replicas during
a rolling upgrade. A review of the first version found two more ways in which one bug stopped every replica in turn, and so erased a shard in memory: an exception
of `prefetch_operation`, and one of `write_snapshot`. The first is now ignored, and the second only stalls its copy.

Replicas fetch each other's checksums outside the log. A checksum in the primary's entries would tell a backup that the two differ, but not which is wrong.

## Checks

`tests/mutation/run --only replica` seeds 20 bugs, of which directed tests catch 18 and the whole-stack simulator two.
