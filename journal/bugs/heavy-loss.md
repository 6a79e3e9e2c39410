# Heavy loss collapses the goodput, and a session stays with a lossy server (open)

**Found by** a model tester, on real processes.

**Symptom.** A path loses a third of the datagrams each way, and dozens of clients make tens of thousands of calls/s. 59 to 81% of them fail despite a timeout of 1 s; 5dc1139 failed 1% in two of three runs, and 62% in the third.
In virtual time, 24 clients with a round trip of 0.5 ms get all but 0.3% of 20,000 calls/s through, but only about 2,400 of 30,000.

A session to two servers mostly stays with one that loses half of its datagrams, and 14 to 48% of its calls fail. It leaves one that loses all.

**Causes, from reading the code.** `CongestionController` cuts its window in every round at that loss rate. It keeps one datagram per round trip only outside an incast, so many backlogged clients probably also get
ack gaps; that was not traced. A session changes its server only if that is silent, down or draining.

**No fix was tried yet.**

**Tests.** `DozensOfClientsKeepTheirGoodputIfAThirdIsLost` and `SessionLeavesAServerThatLosesHalfOfItsDatagrams`, expected failures.
