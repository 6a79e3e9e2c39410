# A rejected key looked like a dead server for 30 s

**Found by** a model tester. Commit 5f3382d has it too.

**Symptom.** A server was killed, and restarted with only a new key. A connected client reported `timeout` and "the host is down" for 31 s,
instead of `authentication_failed`.

**Cause.** The new server can sign neither a RESET nor its incarnation for that client. Its unauthenticated rejection of the key was used only
during a handshake, so new calls stayed on the old connection until `give_up_timeout`.

**Fix.** A silent connection retires when its key is rejected. New calls start a handshake, which reports the cause: after 2.4 s in the tester's script.
The transmitted calls stay, so a forged notice ends none. A second model tester found that no handshake starts while those calls hold every slot,
so a queued call now reports the rejection itself in that case.

**Cost.** One handshake, if the notice came from another server or was forged.

**Second fix.** A third model tester found that the rejection never expired: if that server stopped, calls reported it for up to 30 s. A handshake had the same
mistake without any limit, for a rejected key, another service, a drain and an answer from another address. Each now explains timeouts only until eight
HELLOs have not drawn it again. A connection with a rejected key asks with every probe instead of every eighth. The tests are
`StoppedServerIsNotReportedAsARejectedKey`, `LongHandshakeForgetsTheKeyRejectionOfAStoppedServer` and `LongHandshakeForgetsTheServiceOfAStoppedServer`.

**Tests.** `RotationTest.RestartWithoutAnyKeyOfTheClientFailsAuthentication` and `RejectedKeyIsReportedAlthoughTheOldConnectionHoldsEverySlot`.
