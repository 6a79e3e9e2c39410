# One probe backoff

**Problem.** Probes had three backoffs: for loss, for the server's queue (`AnswerDelay`) and for the number of silent servers. HELLOs had two more. Still, a stopped server counted as
down after 334 ms instead of 250, a saturated one counted as down although it was up, and the probes of sparse connections kept a server overloaded for good.

All figures are from virtual time, and count the seeds on which a test fails.

## A verdict on time

The route search began at `failure_timeout`, and the verdict needed its answer, one or two probes later. It now begins at half of that time, and one probe timeout falls on `failure_timeout` itself.

## The backoff

`AnswerDelay` reacted only after a late answer, which a connection with a call every 2 s gets too late. The number of clients and the shortest ack delay are known before a stall, and give the
time of one *round* of the server.

| Attempt | Result |
|---|---|
| At least 16 rounds between probes, divided by the number of calls | The pause of 200 ms and 1% loss pass. But `LaterWavesDropLittle` fails 7 of 7, and a failover takes 655 ms |
| At most the connection's own idle time, too | Waves fail 1 of 7. The verdict still waits for a late probe |
| Timeouts keep their pace, and a sparse connection skips the probe unless a call waits | The failover passes. After a pause of 1 s, failures end at 1.75 s |
| It also skips the first probe if no call has a deadline left | They end at 1.25 s. But `RepeatedWavesDoNotSlowDown` fails 20 of 21, against 4 |
| Skipping only if a round exceeds 4 ms | 1 of 21 |
| The silence doubles the interval if there are many clients, or each interval is at least a round | `FirstWaveOnASlowLinkTimesNoCallOut` fails about 30%, against 7% |
| **Chosen:** the second probe after one PTO, and then a doubling number of rounds | 5 of 70, as before |

A wrong guess was that slower HELLOs caused the last of these; it failed equally with the old ones. `TransfersBesideManySparseClientsRecoverAtOnce` failed 0 of 800 seeds with the fifth row, against 5 of 800 before.

**Cost.** A lone call of a sparse connection to a crowded server waits up to a quarter of its timeout after two losses, and may not leave a dropped flow before it times out.

## Handshakes

- **A saturated server counted as down** only while its 1,080 clients connected: their HELLOs, 2, 4, 8 and 16 ms apart, built a queue of over 250 ms. With HELLOs 2, 10 and 32 ms apart, intervals that double
  after a late NOTICE, and twice the timeout before the first ack, 0 of 14 seeds fail. With the old HELLOs, 11 of 14 still fail, and with intervals that triple, 8.
- **A new call restarted a handshake that had no call,** which discarded the server's answers and its backoff. Without `AnswerDelay`, 600 clients then never connected to a slow server.
  A handshake now lasts 1 s beyond its last call, which deleted a state.
- **A busy server states the retry time.** Waiting for as long as the attempt had lasted left 3,000 clients unconnected after 0.9 s once they no longer restarted. Spacing them by the processor time of an
  exchange overbooked the server. The uncapped mean interval counted a backlog as slowness, and left clients waiting for 1 s. The server uses the mean interval, with gaps capped at 10 ms.
- The measured delay of a WELCOME is useless: after an outage it is the outage.

**On real sockets,** 20,000 reconnections took 5.0 to 5.8 s on one server thread and 1.9 to 3.2 s on four, in two runs each at a load average of 40. While the schedule sent every late client back after exactly 1 s,
they took 6.8 s. One X25519 operation took 48 us there, and a server needs two, so they alone take 1.9 s. In a profile of the server, libcrypto had 43% of the samples and the kernel 36%.

**Still open.** The first HELLOs of thousands of clients share the socket with calls. A retransmitted HELLO also takes a retry time of its own, so the schedule has gaps.

## Keepalives

`PacedUploadsKeepTheirConnections` failed on 6 of 7 seeds, and passed on its own. A keepalive left after half of the server's idle timeout, and a queue could take the other half.
It now leaves after a quarter: 0 of 14.

## Size

These changes and those for blocked threads and hung handlers removed 10 `Duration` constants from the core and added 7. They removed 372 lines and added 408, so the core did not shrink.
