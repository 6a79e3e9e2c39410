# Core design

The budget was 50 ns of server time per call in `dense` and 128 B per session. Figures are from a 32-vCPU AMD
EPYC virtual machine on loopback. One thread's speed there is bimodal by about 1.5x, probably with the load on
its sibling hardware thread, so only alternating runs are compared.

## Choices made on paper

| Question | Choice | Rejected, and why |
|---|---|---|
| How does the client learn of loss? | The echo of a packet is written after its answers, so whatever is unanswered by then is lost, in either direction. The echo mask also acknowledges fragments and releases. | Separate acknowledgement frames: more bytes, and a lost one repeats a whole train. |
| Sequences | One 40-bit counter per connection, since gaps are legal. Exhaustion reuses the retirement that drains and key rotation need. | A counter per slot must outlive its session. |
| A refusal when no session can be created | The connection keeps the highest refused sequence, and later sessions inherit it. | Answering "unknown" would hold the client's slot for ever. |
| Credits | Each slot owns one; only fragments share the rest. Small calls do no credit accounting, and bulk cannot take their credits. | One pool. |
| Handshake state | Stateful, capped, confirmed by an empty datagram before any call. | A stateless cookie can be replayed after expiry unless safety depends on a clock. |
| Assigning threads | A stateless redirect, at the cost of a round trip. | Creating the connection on another thread needs shared tables. |
| Deadlines | A few sorted lists, about one per distinct timeout. | A timer wheel is inexact or needs rescans. |
| Timers of a client that is behind | They are compared with the arrival time of the last handled datagram. | With the current time, a backlog in the client's socket looks like loss. |
| Closing a session | No frame: the server must keep the sequences anyway. | |

`ServerCall` and `CallResult` are constructed in the callee's parameter and copy their bytes only when moved, so
the by-value signatures cost nothing inline.

## Switches that are off by default

- `busy_poll` gave p50 12.7 against 13.7 us with one call in flight, and 3.5M against 2.1M calls/s with 512 on
  one connection. The second gap came from sleeping through pauses just over the 100 us spin limit, which is now
  250 us. Busy polling occupies a core while idle.
- `record_timing` adds two clock readings and a 14-byte frame. Its cost was not measured separately.

## Measured changes

| Change | Before | After |
|---|---|---|
| Let the service prefetch in the validation pass (`dense`, 10M accounts) | 4.7, 3.9, 5.3M calls/s | 8.8, 8.8, 8.4M |
| One call context and one admission check per datagram, record reuse, word-wise copies (`dense`) | 9.0, 9.9, 8.0M | 10.1, 10.3, 9.9M |
| Inline the request path, and no prefetch for a small table (`dense`; measured together) | 12.1, 12.4, 11.3, 11.4M | 13.6, 20.9, 12.1, 12.3M |
| Prefetch the next train's source while sealing (4 MB requests) | 1.47, 1.71, 1.48 GB/s | 2.08, 1.82, 2.16 |
| The same for 4 MB responses | 1.63, 1.80, 2.05 GB/s | 1.92, 2.77, 1.64 |
| Pull a predicted short response with its request (1,500 B echo, p50; separate runs) | 37 us | 26 us |
| Hold a reply for its deferred handlers (p50 above an inline handler; separate runs) | 4.5 us | 0.6 us |
| Group commit every third of the batch delay (`replicated` over `fleet`) | 0.27 | 0.40 |

Without gain:

- Prefetching the record five slots ahead: 12.0, 12.0, 11.5, 16.6M against 12.0, 11.9, 14.6, 12.1M. The profile
  put 15% of the frame loop on that load, but samples fall on every dependent load on this machine.
- Prefetching the connections of a receive batch (`sparse`): 100, 106, 105, 109k against 107, 106, 108, 106k.
  The commit "Remove the prefetch of connections" has the code. There, 80% of the server's time is in the kernel,
  12% in the library and ledger, and 5% in the cipher, so user space cannot close the gap to the echo.
- Link-time optimization gained 4 to 6% in `dense` and nothing in `latency`. It is off because it ties the
  installed archive to one compiler version.

`perf record` at 20 kHz slowed `dense` by a third on this machine; 4 kHz did not.
