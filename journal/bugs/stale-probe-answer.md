# An old probe answer led to an address that the name no longer had

**Found by** `crpc-simulate --routing --seed 930031324`: calls failed with `wrong_service` 35 s after the last fault.

**Cause.** The library was wrong, not the checker. A search had an answer from the second address of a list when its calls ended, so nothing drove it further. The application then removed that
address, and another shard took it. The next failure, 38 s later, took the old answer. Without service names the client ignores the WELCOME of an unlisted address, but then stayed
there for good, because that server kept answering its probes.

**Fix.** A change of the name discards the probes of addresses that it no longer has. It costs nothing.

**Tests.** `VerificationTest.ProbeAnswerOfARemovedAddressIsDiscarded`, and that seed in `RoutingSimulationTest.OldProbeAnswerDoesNotOverrideALaterList`.

**That fixed only half of the cause.** `--routing --seed 1000483` at e64531e kept the address in its list. One repeated HELLO, 37 s after the outage, counted as the third attempt and moved a plain session
from a healthy primary to its standby. A search of several addresses now starts again if no failure has driven it for about 10 s. A handshake without calls drives it for 1 s, so rare short calls
still fail over. The test is `RouteSelectorTest.AnswerFromAnEarlierOutageCausesNoSwitch`.
