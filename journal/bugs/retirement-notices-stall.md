# The notices of a dropped key or a drain stalled a server

**Found by** reading, as a lead from [the notices of a named key](named-key-notices-stall.md). A model developer showed it with a model tester's script for those.

**Symptom.** A server dropped the key of 100,000 idle connections. In the next 6 s, a client with another key got almost no answer, and 13,060 of its calls failed.
A drain of such a server took 5.5 and 5.7 s, with about 10,000 timeouts and some unknown outcomes. All processes shared three cores.

**Cause.** Each round sent a notice to every retiring connection without reading the socket. The clients' CLOSEs then overflowed it, and were repeated.

**Fix.** A step sends 16 notices, and the next waits until the server has handled the datagrams that had arrived by then. For a dropped key it waits another 0.5 ms.
A drain does not end by silence during a round. In three runs each, the dropped key failed no call, and the drain took 1.9 to 2.1 s without an unknown outcome.

| Failed attempt | Failed calls after the dropped key |
|---|---|
| 16 notices per poll | 11,880 |
| 16 per 0.5 ms of the receive horizon | 9,600 to 11,600 |

**Cost.** A socket notifies at most 16,000 idle connections within the 500 ms of a dropped key. The first calls of a later one can be refused as `not_executed`.
The documented check of `crpc_key_connections` before step 3 rules this out.

Two regressions followed: [one notice per drain](drain-sends-one-notice.md) and [late notices of a busy server](dropped-key-notices-starve.md).

**Tests.** `SuccessionTest.NoticesOfADroppedKeyTakeSeveralPolls` and `DrainNotifiesEveryIdleClientBeforeItEnds`.
