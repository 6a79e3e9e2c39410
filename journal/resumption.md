# A takeover without key exchanges

## Problem

After a takeover, each connection made an X25519 exchange with the new primary: 110 us per side, behind a queue of 64, retry tokens and a third of the thread's time.
[With 100,000 connections](many-connections.md), calls failed for 7 to 9 s.

## Options

| Option | For | Against |
|---|---|---|
| Move the calls to the connection that the client has to the backup | No handshake, and a known round-trip time | Connections would move between peers in the core. It serves one connection per endpoint and shard, and not those of `connection_index`. Not built |
| A stateless ticket, as in TLS | No state in the server | The ticket key decrypts every connection that resumed in its lifetime, so a connection's keys would no longer end with it. A replay opens a connection each time |
| One secret per open connection, used many times | Simple | The same two flaws, for as long as that connection lasts |
| A hash chain of single-use secrets | Forward secrecy, and no replay | The sockets see 6,000 HELLOs of one client out of order. A window for that lets one HELLO cost thousands of steps |
| **Chosen:** a tree of single-use secrets per open connection | The same, in any order, with at most 63 steps per HELLO and one on average | About 170 bytes per such connection in the server, by the sizes of its nodes, and a mutex |

`crypto_benchmark` measured 15 us for both sides of a resumption, against 322 us for a key exchange, on a busy machine.

## Decisions

- **Only a sharded session's connection resumes, and only the other connections of its endpoint keep secrets.** A resumed connection has none, so no chain of connections outlives its key exchange.
  Plain servers and clients keep their memory and their datagrams. A restarted server has no secrets, so resumption could not shorten [its reconnections](handshake.md) anyway.
- **The secret gives forward secrecy, and the cluster key gives the identity.** The HELLO passes the same choice of key as any other, and that key enters the traffic keys.
  Binding a secret to the key of its own handshake would have made every takeover after a rotation slow, because the connections to the backups outlive rotations.
- **The HELLO has the purpose that asks for the incarnation.** A server of 0.2.0 drops a request for a connection that has no key exchange, so a replica that was rolled back would have cost timeouts.
  It answers this purpose, and that answer is also the rejection of a later server.
- **No queue and no retry token.** A replay opens nothing, and a resumption costs about as much as a datagram.
- **Derivation steps have a budget per tree.** With scattered indices, a holder of a key could make each HELLO cost 63 steps, about a key exchange, outside the exchanges' share of the time.
  Each HELLO now earns 8 steps, up to 128, and a new tree needs a key exchange. A window of indices would still have allowed twice its logarithm. Honest clients fit: 32 sockets that handle their shares one after another need 6 steps per HELLO.
  Another holder of a key can spend a tree's budget, which costs its client key exchanges, as the node limit does.
- **The secrets are in one pool per process,** which [a forked child](bugs/forked-child-keeps-resumption-secrets.md) erases.

What is lost: whoever reads a process's memory can decrypt the connections that later resume from its open ones, until those end or the cluster key changes.

## What each change gains

`crpc-simulate-zone --shards 1 --clients 600 --key-exchange-ms 0.11 --store-outage-ms 0`, at 1% loss. Cells are the milliseconds until every waiting client has a success, as the range over the seeds.
The fast network has `--latency-ms 0.05 --datagram-ms 0.003 --rate 10000`, and the slow one `--latency-ms 1.15 --datagram-ms 0.06 --rate 1500`.

| Change, added to the rows above | Fast network | Slow network, 8 seeds |
|---|---|---|
| Before | 137 to 193, 6 seeds | 931 to 1,028 |
| Resumption | 93 to 126, 6 seeds | 421 to 1,010 |
| [Fewer watches and round trips](sharded-sessions.md), probes that wait for late answers, and the two fixes below | 76 to 133, 16 seeds, of which 3 are over 100 | 166 to 356 |

The slowest clients' datagrams showed two further causes. Both fixes were measured with the early opening below, on 48 seeds of the fast network.

| Cause | Fix | Effect |
|---|---|---|
| The opening call has no deadline, so it counted as abandoned, and a connection among hundreds skipped its probes | No probe is skipped while the resolver holds calls back | A client that lost its opening and the answer to it had needed 249 ms |
| All first packets wait in the new primary's socket, so none showed the cost of a batch. Repeated probes were 100 us per client apart, up to 200 ms | A connection starts with the cost that the other connection to its server has measured | The worst seed fell from 256 to 101 ms |

On 4 of 32 seeds a gap of 100 to 300 ms remained, in which a rare caller had lost a call and its first probe long after the takeover. Its second probe is now never skipped either.

## Real sockets

`bench/run connections` on an idle AMD EPYC with 32 vCPUs, in three alternating runs of f9c9dc78 and 6d484669. The latter also has the changes of watches, probes and elections.

| Connections | Measure | Before | After | Target |
|---|---|---|---|---|
| 600 | All calls served, ms | 154, 160, 219 | 110, 142, 102 | 100 |
| 10,000 | The same | 837, 656, 837 | 472, 602, 555 | 250 |
| 100,000 | The last failure or call of over 500 ms, s | 8.2, 8.8, 9.2 | 3.1, 7.7, 3.7 | No failure after 1.5 |
| 100,000 | Failed calls | 21%, 21%, 23% | 2.0%, 1.6%, 1.1% | |
| 100,000 | Time to connect, s | 7.2, 6.3, and one run did not connect all | 1.6, 1.6, 1.7 | |

**All three targets are missed.** With 600 connections, the first success alone takes 77 to 86 ms, and losses take the rest. In a profile of an earlier build with 7,500 connections per client thread, those threads were
saturated while the new primary had under a third of that time. No function took over 5%, and libcrypto took 8%. The run with 7.7 s was not traced. [Later runs were](takeover-phases.md).
`ManyConnectionsToASlowHostHaveAGapOfAtMost100Milliseconds` is the expected failure.

## What failed

**Opening a connection with its first packet** saves the empty packet that confirms it, and a round trip. The commit "Try to open a shard's connection with its first packet" has it.
It gave 75 to 100 ms on the fast network, and 143 to 262 ms on the slow one. It had three costs:

1. The opening reached a new primary before its first commit, and was refused. Answering watches only after the takeover fixed that, and gave the round trip back.
2. The first sample of the round-trip time included the wait for a commit. After a lapse of the quorum, the first probe then took 150 ms. Counting the handshake as a sample fixed that.
3. An overloaded shard recovered later. From 3 to 5 s after the handover of `SlowReplicasRecoverFromAHandover`, it ran 181 to 302 commands with both fixes, against 348 to 497 without the change, on 6 seeds.
   Its clients repeat HELLOs for 2 s in either case. The cause of the difference was not found, so the change was reverted.

**Starting with the round-trip time of the other connection** was the first guess for the slow repair of losses. A new connection's first sample is the 5 ms of the new primary's queue, so each loss costs it 17 ms.
But that queue is real, and earlier probes lengthen it: 7 of 24 seeds were over 100 ms, against 2.

## Checks

`ResumptionTest` covers replays, restarts, changed keys and limits. `crpc-simulate --resumption` adds such connections to the random faults and replays, and checks that no secret opens two connections:
26,000 seeds passed, with 23,600 resumptions. The endpoint fuzzer edits their datagrams. Processes of 0.2.0 served and called those of this version through a takeover, without a failed call.
