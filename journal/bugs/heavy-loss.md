# Heavy loss collapses the goodput, and a session stays with a lossy server

**Found by** a model tester, on real processes.

**Symptom.** A path loses a third of the datagrams each way, and dozens of clients make tens of thousands of calls/s. 59 to 81% of them fail despite a timeout of 1 s; 5dc1139 failed 1% in two of three runs, and 62% in the third.
In virtual time, 24 clients with a round trip of 0.5 ms get all but 0.3% of 20,000 calls/s through, but only about 2,400 of 30,000.

A session to two servers mostly stays with one that loses half of its datagrams, and 14 to 48% of its calls fail. It leaves one that loses all.

**Cause of the collapse.** `CongestionController` cuts its window in every round at that loss rate. It kept one datagram per round trip only outside an incast, and 24 backlogged clients counted as one, so they got
ack gaps too. The guess that the probe backoff causes it was wrong.

| Goodput of 24 clients, one seed | 30,000 calls/s offered | 50,000 |
|---|---|---|
| Before | 2,644 | 2,699 |
| Eight probes one PTO apart | 4,815 | 2,539 |
| Those probes also carry copies | 3,383 | 3,463 |
| Loss counts as congestion from 45% instead of 20% | 29,702 | 49,929 |
| **Chosen:** no ack gap for a loss without a queue, if the server states fewer than 64 clients | 30,227 | 46,957 |

The fourth row would let a policer drop 45% for good, so it was not tested further. With more clients, a shallow queue overflows without showing a delay, so they still get gaps. The fix was not run on real processes.

**Cause of staying.** A session avoided a server only if most calls failed, and returned after 16 successful trial calls. Under this loss, under half of the calls fail, and the few trial calls succeed by retransmission.

**Fix.** While a server has recent failures, its connection reports the loss rate that the packet numbers show. Above 40% for both directions together, a further failure makes the server count as failing, and it does not
recover until that rate has fallen. The trial calls keep measuring it.

**Cost.** The rate is a mean over up to 2,048 packets, so after the loss has ended, the session returns only after up to about as many trial calls, or 10 s after the last failure. A server whose overflowing socket drops that much is avoided sooner too.

**Tests.** `HeavyLossGoodput.DozensOfClientsKeepTheirGoodputIfAThirdIsLost` and `LossyServer.SessionLeavesItAndReturnsAfterTheLoss`.
