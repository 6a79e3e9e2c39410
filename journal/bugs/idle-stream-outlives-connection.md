# An idle stream outlived its connection

**Found by** a model tester. After the server was killed, an idle stream stayed open with the status `ok`, and `wait_for_end` never returned.

**Cause.** The writer ignored every failure of a probe except `closed`, and the next probe waited for a handshake without a deadline.

**Fix.** A probe that fails with `session_reset`, `server_restarted`, `wrong_service` or `unknown_method` ends the stream. That alone misses a probe that was still queued when its connection ended,
so the stream also ends if the server has not replied for `give_up_timeout` and the session has no connection. A deadline on the probe was rejected: it would end a healthy stream whose session is merely busy.

**Cost.** An idle stream no longer survives a partition of more than `give_up_timeout`.

**Tests.** `StreamTest.IdleStreamEndsWithItsConnection` and `IdleStreamEndsWhenAnotherProgramHasItsAddress`.
