# The handshake of protocol 3

## Problem

Protocol 2 derived a connection's keys from the cluster key and two public nonces. That had three consequences.

- A leaked key decrypted all recorded traffic.
- A key change had to replace the connection. Successors, predecessors, their shared entries of `max_connections`, a grace period and its notices
  followed from that, and so did six open bugs. Each fix had added a case.
- A HELLO named one key, so a client with several searched for the server's, and checked its result again on each connection. That caused three more.

All eight feature bits were taken, too.

## Key exchange

The exchange is `Noise_NNpsk0_25519_AESGCM_SHA256` from OpenSSL's X25519, HMAC and AES-GCM. It reproduces the Cacophony test vector: both messages,
the handshake hash and the first transport message of each side. The data path keeps AES-128-GCM and its nonces, with half of each Noise key.

| Question | Options | Choice |
|---|---|---|
| Several keys in one HELLO | One Noise message per key with a shared ephemeral key, as TLS 1.3 does for its binders; one ephemeral key each; one message and a list of ids | The list. Noise forbids reusing an ephemeral key, and eight of them take 416 bytes and 0.5 ms. The cost is one round trip for the first connection under a later key. The server accepts only the first listed key that it has, so a forged request for another cannot change the identity. |
| Where the parameters go | In the Noise payloads; in the clear under the existing control tag | In the clear. A retransmitted HELLO is then rejected or matched with one HMAC, a retry token needs no new ephemeral key, and route probes have the same format. A holder of the cluster key could modify either form, because NN has no static keys. |
| Other versions | A new layout; the old prefix | The first 56 bytes of HELLO, NOTICE, RESET, the key id and the control tag stay. With the binaries of the last release, each direction reports `incompatible_peer` in one round trip. The data types first contained the version. A server that replaced one of the other version would then have ignored its connections, so they stay too. |
| Audits of encrypted traffic | A relay that terminates Noise on both sides; a key log | `CRPC_KEY_LOG_FILE`, as `SSLKEYLOGFILE` in TLS. A terminating relay would have had to sign RESETs and key proofs again, and so would no longer have tested the real ones. |

A secret that a connection exports for resolutions was added first, and deleted unused: sharded sessions draw their own.

## Key changes

Each side proves a key with an HMAC over the connection's traffic keys and its role. Three decisions removed the remaining timers.

- **The server stores the whole offer,** also the proofs of keys that it lacks. When its own keys change it chooses again without a datagram. The alternative, asking each
  client after a drop, is what had needed the grace period, and had not reached more than 16,000 connections within it.
- **Calls follow an offer at once.** Waiting for the answer was simpler, but delays every call by a round trip. Putting the offer into each packet does not fit beside a full fragment.
  One parity bit lets the server drop what overtakes an offer, which ordinary loss recovery repairs. Two overlapping changes would confuse one bit, so calls wait in that case.
- **Idle connections offer within 250 ms,** spread evenly. Offering only with the next call would have left `crpc_key_connections` of the old key above zero for a minute.

Predecessors had also let a client replace a connection on a stuck thread at `max_connections`. Without them, that client would have given up its only entry and been refused.
The answer to a route probe now states that the server is full, and the client then keeps its connection. That also closed the bug in which another client took the entry.

What is lost: a call in flight is refused if its server drops the only key that the client has offered, where it had 500 ms. A connection that its client gave up holds its entry until `idle_timeout`.

## Bounding the work

On an idle AMD EPYC with OpenSSL 3.0.19, `crypto_benchmark` measured 229 to 286 us for both sides of a key exchange together. Protocol 2 derived a side's keys in 0.5 us.
X25519 takes about 70% of that time.

**Replays.** A repeated HELLO gets the stored WELCOME. Beyond 256 unconfirmed connections a HELLO needs a retry token. The token is the incarnation plus the time, and no secret:
the control tag covers it, so only a key holder can use one. A replay thus evicts no connection, which it could in protocol 2.

**Storms.** The simulation charged 4 us per datagram and 150 us per key exchange. One client was connected and called every millisecond.

| Server | 3,000 connect: done after | The connected client's worst call | 20,000 connect: done after | Worst call |
|---|---|---|---|---|
| A queue of 64, newest first; one exchange in every poll | 0.7 s | 514 ms | 4.4 s | 3,883 ms |
| The same, and waiting datagrams get two thirds of the time | 1.0 s | 84 ms; 3.6 ms after 0.2 s | 5.2 s | 574 ms; 3.2 ms after 0.8 s |

The first version queued up to 16,384 HELLOs in order. On real sockets and a loaded machine, its connected client had a median of 281 ms and lost 28% of its calls during 20,000 reconnections.
It would also have served only clients that had given up. The wrong guess was that one exchange per poll is a small share: a poll reads few datagrams, so exchanges took 87% of the
thread while the socket overflowed. With 3,000 clients that abandon each attempt after 5 ms, all were connected after 1.4 s with the first row, and after 0.6 s with the second.
The first burst of HELLOs and their retransmissions still fills the socket, as it did in protocol 2.

A request for a retry is an answer whose delay shows the server's queue. Before the client recorded it as such, 600 clients kept a slow server saturated
(`RetryStorm.EndsAfterFirstStart`: 4,591 slow calls against a limit of 96).

**On real sockets** the result is worse than in the simulation. Two `crpc-ledger load --threads 4 --endpoints 10000 --share-sockets --wave-calls 1` processes each made one call on every connection
after the server's `idle_timeout` of 2 s had expired them, so each call needed a probe, a RESET and a handshake. A third process made 10,000 calls/s meanwhile. The figures are the
ranges of three alternating runs on an idle machine with 32 cores, against 5dc1139.

| Server threads | Version | Last of the 20,000 calls | Median | The connected client's worst call | Failed calls |
|---|---|---|---|---|---|
| 1 | 5dc1139 | 1.0 to 1.3 s | 0.5 to 0.8 s | 0.8 to 1.3 s | none |
| 1 | Protocol 3 | 6.8 to 7.4 s | 3.2 to 3.9 s | 1.3 to 1.5 s, or failed | in one run, 1,273 of the connected client as `queue_full`, and one of the 20,000 as `session_reset` |
| 4 | 5dc1139 | 0.25 to 0.31 s | 0.2 s | 8 to 147 ms | none |
| 4 | Protocol 3 | 2.6 to 3.2 s | 1.3 to 1.9 s | 1.3 s, or failed | in one run, 3,523 of the connected client as `queue_full` |

The longer total is the price of X25519. The connected client's stall was a bug, which [the next section](#the-stall-of-connected-clients) traces.

In the same runs, one client with 1,024 calls of 32 bytes in flight made 5.80 to 5.95M calls/s, against 5.45 to 6.30M. With one call in flight the median was 11.6 to 12.7 us, against 11.6 to 13.2 us.

## The stall of connected clients

The storm above was repeated on loopback, with the sockets' queues read from `/proc/net/udp` every 250 ms. Three clients ran in processes of their own, with one connection each:
one at 100 calls/s with 1,024 slots, one at 10,000 calls/s with 32 slots and a queue of 100,000 calls, and a control at 10,000 calls/s to a second server without a storm.

The stall was in the server's sockets. With four threads, the longest queue grew steadily to 6.5 MB in 2 s, with only 4 drops, and the connected client's latency grew with it to 2.1 s.
That client started no handshake and lost no connection, and the control's worst call took 10 ms. In a profile of another run, the server spent 63% of its time in libcrypto.

Two rules let key exchanges take that time.

- **Each socket took a third of the elapsed time,** and a thread of a multi-threaded server has four sockets. The exchanges of one socket counted as elapsed time for the others.
  The simulated storms had one thread, and so one socket. The sockets of a thread now share the third.
- **Exchanges kept their share however long the backlog was.** A socket now starts none until it has handled the datagrams that arrived during its previous ones.
  It then runs at most 64, so their share falls as the queue grows.

| Server threads | Version | Runs | Last of the 20,000 calls | Worst call at 100 calls/s | At 10,000 calls/s | The control's |
|---|---|---|---|---|---|---|
| 4 | 5dc1139 | 1 | 0.3 s | 75 ms | 258 ms | 7 ms |
| 4 | Before | 3 | 3.7 to 3.9 s | 1,091 to 1,594 ms | 2,013 to 2,449 ms | 7 to 26 ms |
| 4 | Both changes | 3 | 2.8 to 3.0 s | 29 to 153 ms | 231 to 495 ms | 6 to 9 ms |
| 1 | 5dc1139 | 1 | 1.1 s | 382 ms | 931 ms | 10 ms |
| 1 | Before | 1 | 5.9 s | 898 ms | 1,376 ms | 14 ms |
| 1 | Both changes | 1 | 6.0 s | 310 ms | 721 ms | 29 ms |

The runs alternated on a busy machine, with a load average of about 155 on 32 cores. No call failed in them. In the simulation of 3,000 connections, the worst call fell from 165 to 17 ms
with two threads, and from 57 to 39 ms with one.

Each change by itself got one run with four threads. With the second alone, the worst calls took 178 and 990 ms. With the shared third alone, the sockets still overflowed and calls failed,
but that run overlapped another, and its control took 143 ms. Both together took 273 and 1,544 ms in one earlier run, while the load average tripled.

The first guess was that the client at 10,000 calls/s shows the server's queue. It shows more: 32 slots carry that rate only below a round trip of 3.2 ms, and the other calls wait in the client.
In one run its worst call took 604 ms, while that of the client at 100 calls/s took 52 ms. The `queue_full` failures above come from that queue in the client.

**The second change went too far.** A server that calls saturate always has a queue, so it admitted only 64 connections per queueing delay. Of 3,000 clients behind
a queue of 39 ms, `Overtaking.SparesEqualClientsWhoseCostIsInSystemCalls` then counted 466 to 732 probes on 12 seeds, against none before. The first suspect was a change to probes of the same minute;
reverting each in turn showed otherwise. The rule now applies only behind a backlog of over 50 ms. On a quiet machine, with four threads and three alternating runs, the worst call
at 100 calls/s took 537 to 797 ms before both changes, 14 to 18 ms with them, and 4 to 19 ms now.

What remains is the first burst of probes and HELLOs, which shares the sockets with calls, as it did in protocol 2. Spreading the first HELLO after a RESET is untried.

## 100,000 connections

The row "100k on a connection each" of `bench/run sessions` failed 68% of its calls, against none in 5dc1139, and still printed "met", because it checked only memory.
The guess that the load did not wait for its connections was half right. It pinged every session, 1,536 at a time, but skipped a server after one failed ping. Those pings need 0.25 s of
key exchanges, yet some waited for over 1 s. Each cause was reproduced in virtual time.

| Cause | Change | Effect |
|---|---|---|
| A client that returned at its retry time could be evicted from the newest-first queue and wait through the whole schedule again. Each retransmitted HELLO also took a retry time | A FIFO queue with entries reserved for returning clients, and one retry time per attempt. They were not measured separately | With 1,500 clients waiting at a time, 1,680 of 3,000 calls succeeded within 510 ms before the load stalled. Now all do, and finish after 531 ms, of which key exchanges take 450 |
| A handshake that outlasted its call sent no packet, so the server expired the connection after 5 s | A new connection always confirms itself | 501 key exchanges instead of 983 for 501 connections |

Newest-first had protected the server from clients that gave up, which they no longer do at once. The generator now repeats a ping that timed out while others succeeded, and reports the time to connect.
In one run at a load average of 90 on 32 cores, all connected in 17.3 s, and then no call failed at 49,700 calls/s, with a median of 30 us.

**Under open-loop load the storm still collapsed.** When the calls themselves start the 100,000 handshakes, the clients send 300,000 HELLOs/s, and a simulated server completes 500 exchanges/s.
Runs on real sockets showed a collapse too, but the machine was too busy to compare variants. The simulation below is a tenth of that size, with 5,000 calls/s, 1 ms per exchange and 80 us per datagram.
The queue of 64 is not scaled, which favours the server.

| Variant | HELLOs in the 10th second | Exchanges after 20 s |
|---|---|---|
| The two changes above | 24,812 | 4,611 |
| Retransmissions at least the stated retry delay apart | 15,332 | 4,422 |
| That, and retry delays of up to 2.5 s instead of 1 s | 8,434 | 4,073 |
| That, and a postponed handshake continues without calls, with delays of up to 1 s | 11,366 | 4,319 |
| **Chosen:** all three | 2,996 | 7,290 |
| All three, and exchanges keep their share behind a backlog | 36,178 | 10,299, but no call succeeds |

No change helps by itself, because exchanges wait until the socket's backlog is gone. With 40 us per datagram, the last call now fails in the 17th second instead of the 23rd.
With 60 us it fails in the 22nd, where all calls still failed after 44 s.

**Cost.** If a server stops after it postponed a client, that client's next HELLOs are as far apart as the stated delay, and it declares the server down that much later.
`HealthyServerIsNotDeclaredDown` now fails on 11 of 110 seeds, against 2, from the first two changes on. The untested guess is that the gaps of the old schedule had kept the socket's queue shorter.

**Still open.** The first seconds go to HELLOs. With 80 us per datagram, nearly all calls fail again once 83% are connected, and still do after 40 s, when all are; that was not traced.
The server's side of an exchange takes 108 us, of which two X25519 operations take 83, so fewer OpenSSL allocations could save a quarter at most. That was not tried.

## Keeping the socket short

The three open bugs of storms had one cause. Counting the datagrams by type in virtual time showed that a backlog of 2 ms makes every new client repeat its HELLO, which triples their load.
Key exchanges created that backlog. The table has the exchanges in the first 2 s of the scaled storm above, and the length of the burst in which 3,000 HELLOs delay a connected client.

| Change, added to the rows above | Exchanges | Burst |
|---|---|---|
| Before | 583 | 45 ms |
| A repeated HELLO that waits in the queue gets a retry delay. Each WELCOME leaves at once; they had left in eights, which also hid the simulated cost from the server | 472 | 37 ms |
| Exchanges get a sixteenth of the time during a burst, and no client returns before half of the queue is served | 1,045 | 26 ms, but only 1,147 were connected after 0.8 s |
| **Chosen:** the retry schedule follows the duration of an exchange instead of their measured rate, and the backlog alone selects the share | 1,051 | 25 ms, and all are connected after 0.55 s |

The last figures precede the threshold of 1 ms and the next paragraph's change. The rate that a burst allows is not the rate after it, so the third row left the server idle. Returning too early costs a client one datagram, and the server under a tenth of an exchange.

Sending each WELCOME at once broke a test with 2,000 clients whose simulated exchanges are free: the send then counted as the exchange, and postponing cost as much as it saved. Its calls failed at 4.2 in 10,000 on 12 seeds, against 0.1.
The wrong guesses were the first round-trip time, whose correction gave 8.6, and a minimum retry interval, which gave 33. Leaving the 5 us of an answer out of the duration gives 0.

**False verdicts.** With 1,080 clients and 70 us per datagram, the repeated HELLOs alone queue 300 to 500 ms. A client that lost one datagram then heard nothing that counted, although the answers to its earlier HELLOs kept arriving.

| Change, added to the rows above | Seeds with an `unavailable` call |
|---|---|
| The changes above | 6 of 40 |
| A late request for a retry token counts as a busy server's answer, and a repeated WELCOME restarts the timeout | 1 of 100 |
| That WELCOME also spaces the probes | 1 of 100 |
| Before the first ack, the timeout grows by twice the handshake's delay | 0 of 81 |

A client whose first HELLOs are all lost behind such a queue hears nothing for `failure_timeout`, and declares the server down. That happened once in 100 seeds, and failed no call.

**The cost of an exchange** is mostly X25519 itself, so the guess that OpenSSL's set-up dominates was wrong. Microseconds on an AMD EPYC of family 26, the best of 20 rounds:

| | OpenSSL 3.0.19 | libsodium 1.0.18 | Nettle 3.8 |
|---|---|---|---|
| Key generation | 41 | 30 | 31 |
| Shared secret | 34, and 6 for its objects | 32 | |

libsodium would save under a fifth for one more dependency. One HMAC context per key derivation instead of two saves about 3% by the profile, which is below the benchmark's noise. Looking attempts up in trees took a tenth of the thread
with 100,000 clients; they are now in hash tables.

**On real sockets,** 19,000 expired connections of one process each made a call to a server with one thread, beside a client with 200 calls/s.

| | Machine | Runs | Last of the calls | The connected client's worst call |
|---|---|---|---|---|
| Before | Busy, family 26 | 2 | 4.3 and 4.4 s | 131 and 174 ms |
| Two intermediate versions | The same | 1 each | 3.1 and 3.4 s | 118 and 157 ms |
| 5dc1139 | Idle, family 25 | 3 | 0.9 to 1.0 s | 436 to 537 ms |
| Now | The same | 3 | 3.0, 3.1 and 4.1 s | 35, 40 and 122 ms |

The roofline is 19,000 times 100 us for the exchange and about 8 datagrams of 5 us, or 2.7 s.

A server with 100,000 connections and 50,000 calls/s was killed and restarted, in single runs. With four threads, 59,000 calls with a timeout of 1 s timed out, against 73,000 before, and under 5% failed from the eighth second on in both.
Most late failures are the first calls of idle connections, which learn of the restart only then. One thread admits 3,000 connections per second before and after, so a fifth of the calls still fail after 23 s: probes, RESETs and returning HELLOs
take half of its time. Retry delays beyond the token's lifetime would save about 15%, and are untried.

**Still open.** Once 95% of the scaled storm are connected, their calls take 80% of the thread, and it collapses for good. That needs no handshake: a pause of 100 ms does the same. Each call sends itself, its watermark and at least one probe,
which is 120% of the thread, and the queue then keeps the probes coming. `NearlySaturatedServerRecoversFromAPause` shows it.

A model reviewer found two more remainders. If the scaled storm starts with a restart of the server instead of new sessions, it completes 61 exchanges per second, the sixteenth that a backlog leaves
(`KeyExchangesGetHalfOfTheTimeOfARestartedServer`). And a call was `unavailable` on one of the seeds 7001 to 7060 (`HealthyServerIsDeclaredDownOnNoFurtherSeed`). Neither was traced.

The false verdicts were [traced and fixed](failing-peers.md#false-verdicts) later.

**A later watermark does not end that collapse.** A client that delayed its lone watermark by 200 times the server's queueing delay, up to 10 s, sent a
quarter fewer datagrams in the overload. The server then recovered from the test's pause of 100 ms, but from none of 300 ms or 1.5 s, where probes and
cancellations alone saturate it. That would have passed the test and left the bug, so it was not kept.

[Waiting for late answers](late-answers.md) later ended the collapse after a pause. That page also has the attempts for a restarted server.

## The size of a HELLO

No answer may exceed its HELLO. Padding every HELLO to 256 bytes was simplest, and failed twice: it did not cross an IPv6 route with an MTU of 300, and after 300 simultaneous
handshakes through a 64 KB queue the senders kept dropping packets.

| HELLO | Drops per call, 1 to 2 s later |
|---|---|
| 97 B, protocol 2 | 0 |
| 130 B | 0.5 to 0.9% |
| 162 B, protocol 2 with a name of 64 bytes | 1.3 to 1.9% |
| 194 B, the same name in protocol 3 | 2.0 to 2.7% |
| 194 B, and the handshake's round trip counts for the base round-trip time | 0 |

Every sender took its first sample behind the others' HELLOs, as in [an earlier bug](bugs/simultaneous-handshakes.md). The early senders' own HELLO had met an empty queue, so it is now a sample too.
Counting unconfirmed connections as clients, to shrink the initial windows, changed nothing. A HELLO is padded only for the name that it expects, so a session without a name needs
one more round trip to a named server, as before.

## Splitting ClientConnection

The class had 1,368 lines in four files, and 13 booleans beside its state. Some went with succession. Two became states, one is derived, and most of the rest moved with their job to
`Liveness`, `ConnectionLink`, `ConnectionRoute`, `SlotPreemption` and the rules for parallel connections. `Liveness` has every timeout for a silent server.
The simulator produced the same digest of all datagrams and their times before and after the split, on 3,000 seeds.
