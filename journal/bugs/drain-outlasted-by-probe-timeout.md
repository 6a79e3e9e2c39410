# A drain ended before a live client's probe timeout

**Found by** a model tester.

**Symptom.** After four pauses of a server, one request was lost just before its drain. `drain` returned true after 101 ms, and the call ended as `server_restarted` and
`unknown`, in 12 of 12 runs. The release passes that script, but an overloaded server at 1% loss left such calls on both builds: 18 in 66 drains, and 10 in 76.

**Cause.** The [keepalive for a lost request](drain-misses-lost-request.md) applies only while no packet is in flight. This request still was, and its PTO, which
[covers earlier round trips](probe-storm-after-short-round-trip.md), exceeded the 100 ms of silence after which a drain takes a client for dead.

**Fix.** A client with a packet in flight answers up to three retirement notices with an empty packet. Once the server has any packet from the time of the drain, it waits for 2 s
of silence: a client without calls would have closed. The script's call is now refused as `server_draining` after 5 ms.

**Failed attempt.** A limit of 32 ms on the probe interval of a retiring connection. Another model tester broke it both ways. The probes of 1,500 connections filled a link of
20 Mbit/s, so hundreds of running calls timed out. And the backoff after a busy period overrode the limit, so a second loss still ended the drain early. Both scripts pass now.

**Cost.** Up to three empty packets per retiring connection. A client that dies during a drain, or whose every CLOSE is lost, can delay it by 2 s instead of 100 ms.

**Tests.** `LongProbeTimeoutTest`. Its first versions passed without a fix: either an unacknowledged outcome made the server
wait for 2 s, or a second short round trip had reset the PTO.
