# Connections take turns on the workers

**Problem.** The workers had one FIFO queue. A model tester submitted 1,000 calls of 30 ms from one client, and another client's stream got no worker for 5 s and broke.
A queued call was also refused only when a worker reached it, so behind blocked workers it ended as `unknown`.

**Decision.** Each connection has a queue of batches, and the workers serve the connections round-robin. A turn is one call, or 100 us of short ones, so short handlers still share one lock.
A timer on an endpoint thread refuses a call once it has waited four fifths of its time. It runs at the earliest such time, and at most every millisecond plus 1 us per queued batch.

- Admission control takes the wait of the oldest batch of any connection as the queue's delay. A light client's short wait would otherwise end an overload.
- **Wrong guess: a refusal can end a turn.** With three clients at ten times the capacity, each connection then lost only one stale call per round, and 1,279 calls were queued against a limit of 1,000.
  A connection now keeps its turn until one of its calls runs.
- Turns are equal in number, not in time. A connection with long handlers gets more of the workers' time, but delays another by only one call per worker.

**Cost.** With an empty handler and four workers, in the set-up of [held calls](held-calls.md#results), the rate fell. Cells are thousand calls/s, the median and the worst of seven runs.

| Connections x calls in flight | 5dc1139 | One lock per connection and poll (four runs) | One lock per poll |
|---|---|---|---|
| 128 x 8 | 678 (645) | 535 (416) | 595 (522) |
| 32 x 200 | 1,543 (1,410) | 1,362 (1,147) | 1,176 (961) |

That is 0.2 us per call, which is small beside a handler that blocks. The suspects are two more atomic operations per call, for its expiry and the queue's count, and a larger queue element. Not tried: a count per worker.

**Those operations are gone.** Calls now expire from the front of their batch, through the index that workers claim them with, and a call with a much earlier expiry starts a new batch.
Each worker counts its own claims, which are summed only near `max_queued_worker_calls`. One clock reading serves both the turn and admission. A claim thus costs one contended operation again, as in 5dc1139.
The machine was too busy to show the gain: the processor time per call varied from 790 to 1,060 ns, against 870 to 1,210 for 5dc1139 and 750 to 1,120 before.

In four later alternating runs, 32 x 200 reached 1,069 to 1,390 thousand calls/s against 1,103 to 1,701, and 128 x 8 was 12 to 14% slower in each. A profile of the second shape shows the allocations of one batch per connection,
and more time in waking threads. A pool for the queue's nodes showed no gain within the noise, and was not kept.

## Mixed batches

The cost was structural: a poll with eight connections made eight batches, each with four allocations, and a worker took the mutex for each. Turns matter only behind a backlog. So the calls of one poll share a batch again,
and the expiry timer splits it by connection once it has waited for 1 ms. Until the queue is next empty, new batches are then made per connection.

Three changes make every deferred call cheaper:

- `take_calls` sorted the answered calls through their pointers, at 23 to 51 ns per call. It now sorts runs of consecutive calls, at under 5 ns.
- The next call and its side-table entry are prefetched, and so is the next free block. `send_deferred_replies` fell from 24 to 13 ns per call.
- A queued call refers to its memory charge instead of copying it twice, and an entry without a large message skips the charge.

Cells are the median ratio to 5dc1139 of seven alternating runs of 0.2 s, with 64 B echoes on four CPUs of a busy machine. Single runs differ by a factor of two.

| Handler; connections x calls in flight | Before | Mixed batches and the last change | All changes |
|---|---|---|---|
| Four workers; 128 x 8 | 0.87 | 0.92 and 1.00 | 1.05 |
| Four workers; 32 x 200 | 0.85 | 0.83 and 0.97 | 1.07 |
| Deferred for 200 us; 33 x 200 | 0.85 | 0.86 and 1.21 | 1.68; the best runs 1.24 |

Withheld responses had no regression left: 1.02 and 0.99 in the two shapes, beside 0.97 and 0.99 for inline calls as the control.

Nine later pairs gave 1.03 and 1.02 for the workers, and 1.05 and 1.09 for deferred calls, beside 1.03 and 1.04 for inline calls. Withheld responses had 0.96 and 0.95 there, and 1.02 and 0.98 in 15 further pairs.
