# Simulation

## Problem

The invariants concern rare orderings, such as a refusal that overtakes a delayed request or a restart
between a handler and its reply. Real processes reach few of them and cannot replay one.

## Design

Real `Endpoint`s run on a virtual transport, clock and entropy source. A discrete-event scheduler polls an
endpoint only when a datagram or its `get_next_deadline()` is due, so idle minutes cost nothing and a
deadline that is reported too late shows as a stall.

By default the scheduler asks every endpoint for its deadline after each poll, because a test's handler may
give work to another node. That is linear in the node count. `isolated_endpoints` asks only the polled
endpoint, and the 1,000-node fleet uses it. The fleet was not timed without it.

A seed draws two to six machines with their own limits, a workload and a subset of the faults. A quarter of
the seeds exclude the network and process faults that can end a connection; until such a fault, a reset or
an unknown resolution is a violation. Every status must be explained by the history. Slots, credits,
nonces, the MTU and amplification are judged from datagrams, opened with keys derived from the observed
handshakes. That checker shares the frame decoder and the cipher with the library, but none of its state.

Speed: about 2,100 seeds per second on four cores of an AMD EPYC, with 170 calls and 850 datagrams per seed.

## Defects found

None broke at-most-once execution. The seeds apply to the code of that time.

| Seed | Defect | Fix |
|---|---|---|
| 3 | No resolution followed a completion by a lost connection | deliver it at once |
| 781 | Copies of a HELLO evicted each other's unconfirmed connection for ever | back off across attempts |
| 1278 | TIMING, padded to a full datagram, made a shallow queue drop the answer behind it every time | send it with or after the answer |
| 1014 | A clock jump became a 14 s round-trip sample | cap samples at 250 ms |
| 55583 | The capped sample still gave a 570 ms probe timeout, and the connection expired | restart the estimate |
| 7552 | A minimal window remembered an overflow for 20 s, at 50 KB/s | weigh its samples more |
| 15914 | Deferred calls took server memory 19% over its limit | charge their successors in advance |
| 33503 | A corrupted key id turned a timeout into an authentication failure | the notice repeats the id |

Wrong guess: 55583 first looked like a pacing gap longer than the idle timeout. Revalidating during such a
gap did not fix the seed. It stays, because the gap is possible.

## Checks that were wrong

- A timeout may come early for a call that is refused, and may be `kExecuted` while a response is pulled.
- PENDING returns the credits of a pushed request, and only fragment 0 of a response answers a call.
- An empty queue accepts one request above `max_queued_bytes`, so the check moved to admission.
- A small memory budget refuses calls until earlier responses are acknowledged.

## Limits that the checks allow for

- A datagram that reaches another server draws an authentic RESET or NOTICE. That excuses a lost connection only
  if a control reply's source address was changed too, and for misrouted data only beside loss or delay.
- If a copy of a HELLO has another source address, and both its WELCOME and an echo still reach the client, that
  connection is silent until the client's `give_up_timeout` (seed 232229). The checker grants that time only once it has
  seen the echo arrive. Before, any changed HELLO source granted 30 s, excused lost connections and waived the MTU.
- A request still being pushed 500 ms after its key was retired is refused, as not executed.

The first two need someone who reads traffic. Three seeds in a million reached them through reflection or
changed addresses in ways that the checks did not yet attribute to them.

## Mutations and fuzzing

`tests/mutation/run` seeds eight bugs. Each trips the check meant for it within the first 12 seeds.

The endpoint fuzzer runs about 350 inputs per second per core under ASan and UBSan. libFuzzer's entropic
schedule took 61% of the time to load a corpus of 1,700 inputs, so it is off.

## Fleet

`crpc-simulate-fleet`: 400 servers and 600 clients, 25 us latency, 6 us of CPU per received train and
26,000-byte receive queues. Times are virtual; the run takes 70 s and 1.8 GB.

| Phase | Time | Datagrams | Queue drops | Failed calls |
|---|---|---|---|---|
| Start-up: 240,000 handshakes and calls | 12.0 ms | 1,728,039 | 225,160 | 0 |
| First 10 idle seconds: one acknowledgement per pair | | 480,000 | 0 | |
| Next 120 idle seconds | | 0 | 0 | |
| Calls after every connection expired | 19.2 ms | 2,214,809 | 221,317 | 0 |
| Crash and restart of all servers | 20.0 ms | 2,232,918 | 224,860 | 1 per pair, `server_restarted` |

Heap per peer with one session, cached keys included: 2,563 B on a server and 4,414 B on a client.

## The million-seed run after tuning

Four seeds failed. 415045: two key ids shared their hint byte, so every RESET had a key that the client lacked; every
fourth round now ignores the hint. 878260: a probe waited out a 600 ms pacing gap, and the server expired the
connection; it now waits at most 32 ms. 232229: the allowance for a relayed HELLO had been tightened to 2 s by mistake,
and is again as first written. 954834: misrouted copies carried a whole handshake and a request to another server,
which ran the call once. The next section has its fix.

The 32 ms did not cover the shortest `idle_timeout`, then 10 ms: at 30 ms, a path that loses every fragment still expired
the connection under its call. A call may leave at half of the timeout, so the timeout must exceed 64 ms plus two probe
timeouts, and values below 100 ms are now refused. Scaling the probe intervals to such a timeout was rejected,
because it would let one server's option defeat the pacing of all its clients.

## Calls on the wrong server

The client accepted any WELCOME that repeated its nonce under the cluster key. The first four options were rejected by
reasoning and not built.

| Option | Verdict |
|---|---|
| A configured name or key per server | Not a default |
| Mix the dialled address into the keys, or drop a HELLO for another address | Breaks destination NAT and proxies |
| Accept answers only from the dialled address | Breaks multi-homed wildcard servers |
| Learn the local address through `IP_PKTINFO` | A control message on every received datagram, for a fact that only handshakes need |
| Accept either the server's signed statement that it listens there, or the dialled address as the source | Chosen |

A wildcard server asks the kernel for the route of the dialled IP, and caches the answer for 10 ms. Without the signed
statement, data must also come from the dialled address, so one forged source is not enough. A network that rewrites a
whole connection in both directions is NAT, and no endpoint can tell the difference.

Writing the tests found two more defects:

- Another server that took over the port of a redirection ran the calls. The redirection now carries the incarnation.
- With the handshake fixed, a network that copied every datagram to a nearer server still starved the client: that
  server's RESET ended each new connection before its first echo. The first guess, that the three probes made RESET
  safe, held only with calls in flight. A RESET of another incarnation now needs the server's source address.

The simulation needed a million seeds to find the defect, because it waited for a handler to run. It now fails as soon
as a client uses another server's WELCOME. Without the fix, 65 of 20,000 seeds fail; with it, none of 1,000,000.

Between two network namespaces, both threads of a server on `[::]` were reachable on two IPv4 and two IPv6 addresses, and
through nftables DNAT with a translated port.

## Regression tests

Seeds drift as the code changes, so each case has a scripted test. Each failed with the behaviour removed.

| Case | Test |
|---|---|
| 954834 | `RoutingTest.ConnectionCopiedToAnotherServerRunsNothingThere` and four variants |
| 415045 | `RotationTest.ResetReachesClientAlthoughUnknownKeyMatchesItsHint` |
| 878260 | `ConnectionTest.PacedProbesKeepConnectionAliveAtShortestIdleTimeout` |
| 232229 | `RoutingTest.ConnectionWithOneRelayedEchoEndsAtGiveUpTimeout` |
| No echo for 2 s | `RoutingTest.ConnectionWithoutEchoIsReplacedAfterTwoSeconds` |
| The hold score under loss ([audit](promise-audit.md#loss)) | `CompletionTest.FastDeferredHandlerNeedsOneReplyAfterSlowHandlers`: 20 replies, and 40 without the fix |
