# Pacing calls whose responses come late

## The problem

The ack of a deferred call frees its part of the window at once, and its response crosses the link a handler time later. With an empty queue, a window of one datagram per 20 us permits 70 MB/s; with a full one of 2 ms, 0.7 MB/s.
The ack clock is thus a controller with a gain of 100 and a dead time of 30 ms. Four clients swung between an empty and an overflowing queue, and had 66 `unknown` outcomes per 100 successes.

Charging every response to the window until it arrives cures that, but a load step of slow calls then waits for the window to grow, once per handler time, and so do the inline calls of that connection.

## The rule

A flow that has had a backlog for four rounds, and sees a long queue or over 4% loss, adds its outcome delay to the time for which a byte occupies the window. Nothing is blocked: the pacer enforces the resulting rate.
The law is unchanged. The flow returns to the ack clock when its backlog ends and it stays a fifth below that rate.

## The steps

Virtual time; 80,000 calls/s are offered to a link that carries 54,000 responses, behind a queue of 64 KB. Cells are thousand calls/s and `unknown` outcomes per 100 successes, of seed 1. Each row includes the previous ones.

| Clients x handler time | 4 x 3 ms | 4 x 30 ms | 8 x 10 ms | 8 x 30 ms | 300 x 3 ms | 300 x 30 ms |
|---|---|---|---|---|---|---|
| Before | 51 / 7.4 | 24 / 66 | 42 / 22 | 13 / 242 | 52 / 0.2 (seed 2: 39 / 13) | 41 / 14 |
| Pacing from the first long queue | 52 / 0.7 | 41 / 3.6 | 51 / 1.6 | 38 / 1.6 | 50 / 0.1 | 48 / 0.3 |
| RTT probes last for some outcome delays | 49 / 0 | 44 / 2.6 | 50 / 0.3 | 38 / 1.2 | 50 / 0.1 | 48 / 0.3 |
| Only an inline response counts as an outcome delay of zero | 50 / 0 | 37 / 1.0 | 45 / 0 | 38 / 1.6 | 50 / 0.1 | 48 / 0.5 |
| A round lasts two outcome delays | 48 / 0 | 49 / 0.2 | 50 / 0 | 48 / 0.3 | 50 / 0.2 | 49 / 0.3 |
| **Only with a backlog of four rounds** | **48 / 0** | **46 / 0.2** | **50 / 0** | **46 / 0.4** | **49 / 0.3** | **46 / 0.9** |

Before the fourth row, a run of refusals, or of outcomes whose ack was lost, took the mean delay from 30 ms to under 1 ms. The flow then sent its whole backlog at once.
Of 14 seeds with 4 clients, 13 stay under 1%, and one has 1.7%.

**Cost.** With handlers of 3 ms and four clients, the goodput is 6% lower. A paced flow needs about a dozen rounds to double its rate, which is 0.7 s with handlers of 30 ms.

## What failed

- **Pacing without a backlog, and long probes for all deferred calls.** Feasible bursts of 1,000 calls had a p99 of 78 to 193 ms instead of 30, and 300 clients with synchronized bursts failed up to 2,859 calls.
  With a backlog of one round they still failed up to 75 on 4 of 12 runs, and with two rounds on 2. With six, eight clients never began to pace.
- **Requiring a long queue.** An unpaced flow sends while the queue is empty, so its acks never see it, although it loses a fifth of its responses.
- **Charging the replies to POLL,** on the guess that repeated outcomes caused the bursts of loss: no change.
- **A lower gain,** for the delay or for fairness: no change while the outcome delay was wrong, and none was needed afterwards.

## Real sockets

`bench/run incast/deferred incast/replicated`: 300 clients in closed loops, three runs of 3 s on an idle machine. **Only replicated requests at 1 Gbit/s meet the targets** of 90% goodput, 2% drops and no timeout.
The rows are new, so there is no earlier figure, and [the causes](incast-of-responses.md) were traced afterwards.

| Handlers | Bottleneck | Goodput | Queue drops | Timeouts |
|---|---|---|---|---|
| Worker pool | Requests, 250 Mbit/s | 92 to 93% | 1.9 to 2.8% | 1 to 38 |
| Worker pool | Responses, 250 Mbit/s | 79 to 81% | 4.8 to 5.6% | 406 to 858 |
| Replicated | Requests, 250 Mbit/s | 78 to 79% | 0.9 to 1.0% | 5 to 32 |
| Replicated | Requests, 1 Gbit/s | 90% | 0.2 to 0.3% | 0 |
| Replicated | Responses, 250 Mbit/s | 70 to 73% | 3.8 to 8.7% | 188 to 279 |
| Replicated | Responses, 1 Gbit/s | 77 to 78% | 0.1 to 0.2% | 0 |

## A timeout of zero closed the window

In three runs of `tests/chaos/run hang-tasks`, one connection sent no call for over 9 s. Its dump showed a window of 5,686 bytes, nothing in flight, and `congestion_window` as the limit.
A long pacing gap, the backoff after a refusal and a blocked handshake were wrong guesses.

The paced rate is at least one datagram per quarter of the latest expired timeout. A call that is submitted after its deadline has a timeout of zero, so that rate was infinite, and the burst size converted to zero bytes.
The gap is now at least 1 ns. `ZeroTimeout.PacedBacklogOfSlowCallsKeepsAFreeWindow` fails without that. The cause was derived from the dump and the code; no run recorded the burst size itself.
