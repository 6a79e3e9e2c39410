# Review of protocol 3

A model that wrote none of the code read the handshake, the key changes and the method aliases against revision 34 of the Noise Protocol
Framework and against docs/protocol.md and docs/security.md. All verdicts are model-labelled. This is no independent security audit, and nothing was formally verified.

## Defects

| Defect | How it showed | Fix | Test |
|---|---|---|---|
| A repeated HELLO got its WELCOME at any source address | A connection starts at the source of its first HELLO, without a path challenge. If that source was forged, a second HELLO fetched the WELCOME, and data went to an address that had never answered. A key holder, or any client of an insecure server, could so direct responses at a third party | A HELLO from another IP address needs a retry token, and then gets its own connection. A token is valid only from the address that got it | `EarlierCopyOfAHelloDirectsNoDataToItsForgedSource`, `ReplaysOfAHelloWithARetryTokenFromOtherAddressesCauseNoKeyExchange` |
| A party without a key could end a healthy connection | A server signs its answer to an unauthenticated HELLO that lists one of its key ids. With the nonce of a recorded handshake, a second server of the cluster stated its incarnation, and a running call ended as `server_restarted` and `unknown` | That notice counts only while the server is silent, as a RESET does when calls are at stake | `IncarnationOfAnotherServerEndsNoAnsweringConnection` |
| The key log accepted any existing file | By reading: mode 0600 applied only at creation, symbolic links were followed, a FIFO would block the endpoint thread, and a failure after the first success was never logged | The file must belong to the process's user and be private | `KeyLogTest` |

The tests of the first two failed in the virtual network before their fixes. Neither defect ran a call twice.

Two other fixes of the first were considered, and not built. With the source in the id of an attempt, one HELLO with a token would cause a key exchange for every
forged source. Sending each WELCOME only to the first source would let an earlier copy block its client for 5 s. The comparison ignores the port, so that a
client that changes its source port keeps its token.

## What held

| Question | Finding |
|---|---|
| The pattern | The tokens follow sections 9.2 and 9.3: `psk` calls MixKeyAndHash, each `e` also calls MixKey, and `e` precedes any encryption. A message that fails changes no state |
| Deviations | The transport keys are cut to 16 bytes for AES-128-GCM, and packets have their own nonce format |
| Binding of parameters | The Noise transcript binds only the version, the client's connection id, its nonce and, through the preshared key, the cluster key. The key list, service names, limits and token are **not in the transcript**. The HMAC of the same cluster key covers them together with the Noise message. That suffices while both depend on one symmetric key; a pattern with static keys would have to move them into the prologue |
| Several keys | Only the HELLO's own key authenticates it. Anyone can obtain a request for another key, but the server accepts only the first key of an authentic list that it has, and the client's KEY_OFFER precedes its calls |
| Reuse of keys and nonces | Ephemeral keys come from `getrandom` at each use, so `fork` copies no generator. A retransmission repeats the same bytes. Another key draws a new nonce and ephemeral key. Each handshake cipher key encrypts once |
| Replay and reflection | A replayed HELLO gets a connection whose keys its sender lacks. The tag covers the datagram type, and key proofs have a label for each role |
| Low-order points | OpenSSL rejects a zero secret on both sides, and the server checks the Noise tag before any X25519 operation |
| Size of answers | No WELCOME or NOTICE exceeds its HELLO |
| Work from replays | 256 key exchanges per socket in 5 s without a token. A HELLO with a token can cause another once its connection has gone, within the token's 4 s and the queue's share of the thread |
| Identity in a rotation | A proof covers both traffic keys. The parity bit drops packets that overtake an offer. A call submitted before the change may run under either identity, as documented |
| A dropped key | Admission checks it, and so does the last fragment of a transfer |
| Method aliases | An alias is assigned once per socket, learned over the connection, and discarded with it. The long method is reset for each datagram, and an unassigned code is refused |

A server still signs NOTICEs for unauthenticated HELLOs, with an `owns_address` that their sender chooses. They can request another key, which costs a round trip, or
answer a route probe. A WELCOME or a signed refusal needs an authentic HELLO.

## Real processes

Builds with assertions, on loopback, on a machine with a load average near 100.

| Check | Result |
|---|---|
| `tests/chaos/run rotation`, seeds 1 and 2, with 1% loss, duplication and reordering | 2,039,599 and 1,915,070 calls, with only the failures that the workload requests. In seed 2 the key log counted 22 connections before, during and after the rotation |
| `rotation-faults`, seeds 1 and 2 | 5,511,792 and 4,210,803 calls pass the checker, none as `authentication_failed`. Pauses and partitions time calls out, and seed 2 opened 50 further connections, which this check cannot attribute to a cause |
| A peer of 5dc1139, as client and as server, with a key and insecure | `crpc call` exits within 20 ms with `incompatible_peer`, `not_executed` and both version numbers. In each of the four cases, 253 of 253 ledger calls failed that way, and the execution log stayed empty |

## Changed tests

| Test | Finding |
|---|---|
| The simulator's memory limit | Its allowance grew with every large response until the server was empty. It now falls with the excess. 6,000 seeds pass |
| Deferred responses of a paused client | The original workload fails since responses are no longer discarded: 100 MiB are held under a limit of 64, and another client's goodput is 20 calls/s instead of over 500 until they expire. It is now a known issue |
| The payments fault simulation | The crash rate had fallen from one per 40 datagrams to one per 120. With gaps of up to 40 ms that gave 108 crashes per seed. The former rate gives 284, or 83 with the former 5 ms, and all 15 seeds pass either way, so it is restored |
| The lower MTU | Only a unit test remained. A single upload did not distinguish the fix: at 1 Mbit/s its connection also expired without an MTU change. Thirty uploads on 5 Mbit/s do: with the fix reverted, 1 loses its connection at an MTU of 576 and 22 at 9000, and with it none. With 10 to 25% loss at 9000, an `idle_timeout` of 100 ms still ends 2 to 22 of them |
| The relay's auditor | It rejected METHOD, METHOD_ALIAS, HOLD and the server's CLOSE, which no audited scenario sends. It parses them now. The shard scenarios still have no relay |
| Pinned simulator seeds | The handshake draws other random numbers now, so the seeds of `SimulationRegressionTest` need no longer reach the states for which they were chosen. They were not searched again |
