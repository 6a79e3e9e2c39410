# Grants for transfers

## The problem

An overloaded link had a `QueueMonitor` with an onset and an exit, two slow flags per connection with a hysteresis, a majority rule, an idle rule, and yielding, which was
signalled by a reserved batch delay. Bursts on a long path, short transfers in both directions, and overloads of handlers with large responses still lost most of their goodput.

## Options

**Start a few transfers at a time,** as a Homa receiver does. This was rejected on paper. The server does not know whether its clients share a bottleneck: 20 clients that each need 0.7 of
their timeout on a link of their own must all start at once, and 50 on one link must not. Only lateness tells them apart. So all start, and grants begin when some are late.

**Let excess calls wait instead of refusing them.** A response cannot wait before its handler has run without a new state of the call, and refusals for memory need the client's backoff anyway.

**One overload state per direction, from the sum of the needed rates.** This was built first. A transfer near its deadline needs any rate, and samples that followed the earliest
deadline shrank to 100 us, so the state oscillated. 200 connections with 64 KiB each way kept 32 calls/s of 440.

**One state per connection** was kept. "This connection was late" is both the evidence of an overload and the exemption of fast clients.

## What each change gained

Virtual time, seed 1. "Both" is 40 connections with 64 KiB each way, and "hundreds" is 200 of them; 440 calls/s fit. "Workers" counts late calls behind a slower link.
The bursts are 50 transfers on a path of 20 ms, of which 14 fit.

| Variant | Both | Hundreds | Workers | Burst of responses | Burst of requests |
|---|---|---|---|---|---|
| Before | 290 | 132 | 870 | 3 | 0 |
| One state per direction, and a pause per transfer | 226 | 32 | 541 | 3 | not reached |
| One state per connection, admission by the remaining bytes | 317 | 262 | 183 | 3 | 1 |
| Admission by the granted rates | 330 | 264 | 194 | 2 | 1 |
| The client starts no call with less than 1.5 recent durations remaining | 411 | 311 | 0 | 2 | 1 |
| GRANT states a rate | 401 | 309 | 0 | 8 | 6 |
| Pauses start after one sample without growth, not two | | | | 8 | 7 |
| The client ignores a pause without a queue; pauses start once the throughput no longer doubles, and need 1.5 times the throughput | 384 | 302 | 0 | 8 | 9 |

- **The remaining bytes understate the load** by half, because later transfers slow earlier ones. 50 clients in closed loops finished 11 per second instead of 14.
- **Half of the problem was in the client.** Its queue delivered calls with 10 ms of their timeout remaining, and no rule of the server could use those. The new rule also replaced the comparison with the last queued call.
- **A pause alone frees nothing on a long path.** The eight granted windows needed 400 ms to claim the link.
- **Pausing the last round trips of a transfer costs more than it frees.** With responses of 70 KB and an overloaded handler, 4 of 30 seeds fell to 666 to 834 calls/s of 980. Sparing the last 132 KiB left 1 of 30,
  and an admission load of a quarter instead of a third left none.
- **The server cannot tell that its link is full.** Eight feasible requests on the long path grew by under 10% in one sample while the link was idle, and on 3 of 16 seeds a pause failed some of them.
  The client knows whether it sees a queue, so it decides. The burst of requests now finishes 8 or 9 on 14 of those seeds, and 7 on the others.
- **A connection that was late once starved** beside eight feasible ones, because each refusal renewed its limit. Renewal now needs a majority of late connections, and a pause alone no longer counts as late.
- **An idle link has no measured capacity.** Its throughput fell to the light load, and pending deferred calls then got a late connection refused; a simulated shard showed it on 1 of 1,500 seeds.
  Nothing is refused after a sample that was three quarters idle. Admitting whenever the backlog had just been empty let synchronized clients all return at once.
- **The client's hold of new calls behind its pulls could go** once clients stated the response size, because the server then refuses a lone client's responses too.
  That case kept 436 calls/s either way, and 40 clients with a timeout of 100 ms 580 instead of 535.
- **A success of the connection ends its backoff.** Without that, 40 connections with a timeout of 100 ms kept 430 calls/s of 960, against a limit of 480.

`crpc-simulate-control transfer-load`, seeds 1 to 40: the mean goodput rose from 89% to 95%, and the worst from 79% to 82%.

## Real sockets

Three bursts of 50 responses of 4 MiB through `tbf` at 1 Gbit/s, on a loaded machine; 84 fit. The rules above finished only 22 and 23, which no test in virtual time showed.
The server's batch interval still suited 50 transfers, so the granted ones stayed at 2 MB/s. The throughput fell, and ever fewer were granted.

| Variant | Finished, per run |
|---|---|
| The throughput falls four times slower during pauses, and a grant shortens the interval of the next batch | 18, 28, 29, 15, 30 |
| That, and a grant also closes the gap of a fractional window (not kept) | 25, 17, 30 |
| **A grant shortens the interval for a sixteenth of the timeout** | **59, 39, 60** |

## Relapses

Limits that only refusals renewed ran out together while the socket's monitor refused calls instead. With responses of 70 KB and an overloaded handler, 3 of 10 seeds then kept under half of the goodput.
Counting a connection as late from half of its transfer's timeout left 6 of 30 seeds under 850 calls/s. Renewing the limit with every call, while the throughput holds, left none.

## Deletions that failed

| Deleted | Effect |
|---|---|
| The exemption of a lone client's requests | 10 calls of a high priority failed beside an overload of a low one, against a limit of 7 |
| Sending a request that is pushed only for its allowance ahead of a higher priority | Its p99 rose from under 5 to 30 ms |
| The socket's exemption of methods with long responses | On 2 of 5 seeds, 8 of 10 transfers finished beside an overload of small calls |
| Counting a refusal for memory as late | Each wave of 50 clients that found memory repeated the overload: 6 to 9 calls/s instead of 14 |
| Half of the sample's duration | A feasible load of requests was paused during its slow start, on 10 of 10 seeds |

## Wrong guesses

The slow start of requests seemed to need a cure. Granting twice the throughput during it finished 5 to 9 requests, and restarting it after the first burst 6 to 8. Both failed feasible calls on some seeds.

Responses within their allowance were never counted as progress. They left the backlog incomplete, so their connection counted as late on an idle link.

## Open

Four clients of a handler of 1 ms still lose about a third of their goodput with responses of 60 KB. The cause is not traced. The limits of late connections have [further open bugs](bugs/limits-of-late-connections.md).

The core did not get shorter. The rates per connection and the client's paused state take about 140 lines more than the deleted rules did.
