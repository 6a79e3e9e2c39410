# Probes and HELLOs wait for late answers

**Problem.** Probes and HELLOs are outside the congestion window. A connection spaced them by its own round-trip times, which a new or rarely used one lacks, and otherwise by at most 32 ms.
Once a slow server had a queue, they kept it: [after a pause](handshake.md), [after a takeover](bugs/reconnections-collapse-a-shard.md), and when many clients started together.
Counting the datagrams by kind showed it. After a pause of 100 ms, 10,000 connections sent one probe for each call, which raised the server's load from 80 to about 110%.

All figures are from virtual time, with one seed unless stated.

## Design

Plain exponential backoff, as in TCP, cannot tell an outage from an overload, so calls would resume long after a server's return. A late answer tells them apart. `AnswerDelayLog` keeps, for each address
whose latest answer was over 4 ms late, that delay. A probe or HELLO then waits for twice as long. Without a loss, none leaves before the answer arrives, so the queue drains whatever the number of clients.
A prompt answer deletes the entry, so the fast path tests one empty map.

- **An overflowing queue cannot grow,** so the wait doubles with each datagram while the lateness lasts.
- **One stall must not slow later recoveries.** An entry lives four times as long as the answers have been late. It counts as lasting only once a datagram that left after one late answer has drawn another.
- **A WELCOME did not tell which HELLO it answers,** and after an outage its delay is the outage. It now echoes a timestamp. A delay stated by the server would miss a queue before its socket, as in a tunnel.
  The first HELLO has none, and keeps its size. An older server echoes nothing, so the client overestimates its delay until the first ack.
- **A dead server sends no prompt answer,** so the wait [also ends](bugs/late-answers-delay-failover.md) once the delay cannot explain the silence.

## What each part gains

| Change | Effect |
|---|---|
| Probes wait | 10,000 connections at 80% load, pause of 100 ms: no call fails, and the probes end after 2 s. Before, nearly all calls failed from the seventh second on |
| HELLOs and a new connection's probes wait | 600 clients connect at once to a server that needs 500 us per datagram: calls fail for 5 s instead of over 10 s. 1,000 clients at 300 us and 80% load: 6 s instead of 11 s, with a pause in the seventh |
| No route search during a handshake with a late server | The 600 clients fail 651 and 2 calls in the fourth and fifth second, against 756 and 11. Measured together with the next two rows |
| The first HELLO waits for twice the endpoint's latest handshake round trip | One HELLO instead of two or more on a path of over 2 ms, from the second connection on |
| A rare caller skips no probe before its third, unless the server is late | The last of 600 connections has a takeover gap of 69 to 91 ms on 24 seeds, against 69 to 266 ms. After a pause of 500 ms, 1,000 clients at 80% load fail 3,100 calls instead of 1,600 |
| Standby connections back off from a silent replica | 33 HELLOs and probes to a stopped backup in 20 s, against 87. With the earlier, more frequent refreshes, 92 against 334 |

The doubling and the lifetime were not measured by themselves.

## What failed

| Attempt | Result |
|---|---|
| Any lasting delay defers probes without a limit | When a link's long queue ended at once, up to 28% of the later calls failed, and `recovery` met its targets on 17 of 20 seeds. Only a delay in the server now defers beyond a quarter of the timeout |
| A single stall of 1 s defers HELLOs for 2 s | Overlapping faults took 2.5 to 3.1 s to end, against a limit of 0.5 s. The limit is now 200 ms, and a prompt RESET ends the entry too |
| A RESET's delay is measured when it is read | A pause of the client passed for a queue, and delayed a reconnection by 750 ms. It is now measured at the arrival |
| Standby connections with a request also wait for half of their silence | A backlog after a partition took 38 ms instead of 33, against a limit of 35. The cause was not traced |
| A thread that is behind in reading its socket waits for half of that lag | No effect: 171 probes per second with and without it, from a saturated thread with 1,200 connections and 8,100 calls per second, which is what 1% loss needs |

The last row was a wrong guess. Timers are already compared with the receive horizon, and a poll reads far more datagrams than it serves connections, so a saturated thread's calls wait before they are sent.
On 99 machines, saturated clients likewise sent 0.6 probes per 26 datagrams with calls.

Not tried: a server that drops a repeated HELLO which arrived before its latest answer. Reading the HELLO remains, and older clients measure the server's queue by the repeated WELCOME.

## Cost

- After a lasting overload of a server, a lost datagram is repeated up to 2 s late, and after at most [half of the call's timeout](bugs/lost-request-after-late-answers.md) unless calls expired in it. After a single stall, it waits for at most 200 ms and a quarter of the timeout.
- A sharded session reconnects to a returning backup up to 1.5 s later.
- After a handshake with a distant server, the next lost HELLO to a near one is repeated after up to 32 ms instead of 2 ms.
- `crpc-simulate-control` meets all targets in 252 of 280 scenarios before and after, on 20 fresh seeds.

## A second comparison

A model reviewer compared commit f9c9dc78 with the backoff and [its fix](bugs/lost-request-after-late-answers.md). No difference exceeds the variation between seeds.

| Measurement | Before | After |
|---|---|---|
| `recovery` and `overload`, seeds 882000 to 882059: scenarios that meet all targets | 118 of 120 | The same 118 |
| `slow-sends`, seeds 883000 to 883149: mean added p99 | 365 us | 359 us |
| The load of `UploadsAddUnder500MicrosecondsOnHostsWithSlowSends`, seeds 1 to 120: mean added p99, with a standard error of 8 us | 507 us | 509 us |
| Seeds of those that miss the limit of 500 us | 54 | 60 |
| The scenario of `slow-sends` seed 771016, with 240 other seeds for its losses and arrivals: runs that add over 1.5 ms | 113 | 122 |

**The test of uploads** failed once with 515 us, and was then changed to the median of five seeds. That median is as likely to miss the limit as one seed, so the test again uses seed 1, which has 465 us before and after.
It passes by chance, and about every second change of timing will fail it until [the target is met](isolation-by-cause.md). Judge such a change by the mean of many seeds.

**Seed 771016** added 3.2 ms instead of 0.5 ms, by chance too: see [the cause](isolation-by-cause.md#open-a-short-overload-of-a-server-with-slow-sends).

## Open: a restarted server

`KeyExchangesGetHalfOfTheTimeOfARestartedServer` needs 1,000 key exchanges in 2 s.

| Variant | After 2 s | After 4 s |
|---|---|---|
| Before | 123 | 245 |
| Now | 179 | 648 |
| Exchanges keep a third of the time behind a backlog | 529 | 1,091 |
| One RESET ends a connection that has a call | 549 | 1,563 |
| Both | 610 | 1,616 |

Each old connection sends its call and three probes, which confirm the RESET, before its first HELLO. Without the probes, one forged RESET would make calls unknown. Even then, the old connections' calls and watermarks and the
postponed HELLOs probably leave too little time. The larger share stalls connected clients, as [measured before](handshake.md#the-stall-of-connected-clients). Neither was kept.
