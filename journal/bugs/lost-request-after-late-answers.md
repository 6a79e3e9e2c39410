# After late answers, one lost datagram fails a call

**Found by** a model tester, with the script `lost-request-after-late-answers`. It was a regression of the [backoff behind late answers](../late-answers.md), and never released.

**How it showed.** A server answered six calls 600 ms late, and was then idle. The next call had a timeout of 1 s, lost its datagram, and ended as `timeout` and `unknown` in 3 of 3 runs.
On a shard, a command with a timeout of 100 ms failed in the same way, 1.5 s after the last of six pauses of its primary.

**Cause.** After consecutive late answers, a probe waited for twice the server's delay, whatever the call's timeout. Only an answer shows that the delay has ended, and the probe is what draws that answer.
Reading the code showed three related mistakes:

- A HELLO waited in the same way, for up to 3 s.
- The wait counted from the latest packet, so each further call postponed the probe, and with it the detection of a dead server.
- A wait that had begun did not end at a prompt answer on another connection, or for a new call.

**Fix.** While a connection has a call, its first probe waits for at most half of that call's timeout, and each further one for a quarter. A HELLO waits for a quarter, plus jitter.
The wait counts from the start of the probe timeout, and is checked every 32 ms. A connection without a call still waits for up to 2 s. The script's calls now succeed in 500 ms, and in 50 ms on the shard.
After handlers of 100 to 600 ms, the failover from a killed server to a second address takes 1.0 to 1.8 s, as before the backoff, instead of 2.0 s.

**The first version brought the collapse back,** although all tests passed. With timeouts of 100 or 300 ms instead of 1 s, the load of `ThousandClientsConnectAndOutlastAPause` had no successful call in 32 s:
probes and HELLOs that fit in such a timeout overload the server. The limits therefore no longer apply once a late answer follows a call's timeout, which shows a server that is alive and overloaded.
On two seeds and with timeouts from 30 ms to 1 s, that load now recovers in the same 2 s interval as without the limits. With 100 and 200 ms, the first interval of the recovery has 19 to 42% less goodput.
With 300 ms and six seeds, nearly all calls fail for 4 to 5 s after a pause of 500 ms, and a few for 2 s more.

**Cost.** If a server's queue exceeds half of the timeout, each call draws up to two probes until one expires.

**After an overload** in which a client's calls expired, a lost datagram could still fail a call of that client. A server that states fewer than 16 clients, which means at most eight active ones, now causes
[no deferral](late-answers-delay-failover.md).

**What remains.** With more clients, that lasts until the first prompt answer, or for at most 10 s. The client cannot tell that the overload has ended without sending,
and a collapse is worse than a slow recovery. Not tried: a server that tells the clients that it answered late when its queue has gone.

**Tests.** `LateAnswerTest.*`, `FewClientsLateAnswerTest.CallSurvivesALostRequestAfterAnOverload`, and `SlowServer.ThousandClientsWithAShortTimeoutConnectAndOutlastAPause` for the collapse.
`KnownIssueLateAnswerTest.CallSurvivesALostRequestAfterAnOverloadByManyClients` shows what remains, with a call right after the last late answer.
