# A drain ended before a live client's probe timeout

**Found by** a model tester.

**Symptom.** After four pauses of a server, one request was lost just before its drain. `drain` returned true after 101 ms, and the call ended as `server_restarted` and
`unknown`, in 12 of 12 runs. The release passes that script, but an overloaded server at 1% loss left such calls on both builds: 18 in 66 drains, and 10 in 76.

**Cause.** The [keepalive for a lost request](bug-drain-misses-lost-request.md) applies only while no packet is in flight. This request still was, and its PTO, which
[covers earlier round trips](bug-probe-storm-after-short-round-trip.md), exceeded the 100 ms of silence after which a drain takes a client for dead.

**Fix.** After a retirement notice, the interval between probes is at most 32 ms or two base round trips. The script's call is now refused as `server_draining` after 22 ms.

**Cost.** Up to 31 empty probes per second on a retiring connection with a packet in flight.

**Test.** `ConnectionTest.DrainWaitsForALostRequestDespiteALongProbeTimeout`. Its first versions passed without the fix: either an unacknowledged outcome made the server
wait for 2 s, or a second short round trip had reset the PTO.
