# A replica's drain returns while a response is still being sent

**Found by** a model tester on real processes, with the script `replica-drain-loses-response`. A plain session's response of 4 MB needed 0.4 s, and `Replica::drain` returned true after 0.1 s. The executed call ended as `unknown`.

**Cause.** Sharded sessions and crashed replicas abandon their connections, for which `Server::drain` would wait 2 s and then report a loss. So `Replica::drain` gave it two periods of 50 ms, and then looked only at the deferred calls.

**Fix.** That shortcut is deleted. Each server connection records its use. A drain does not count the outcomes of one that has called only control methods, or that has a handle in the log, and waits for those only while they send packets.

**Cost.** One comparison per run of calls. A drain now waits up to 2 s for a plain session that has vanished with an unacknowledged outcome, and then returns false, as on any server. It also waits for a stuck server thread until its timeout.
A sharded session's call of an ordinary method is still not waited for beyond 100 ms of silence, because that session ends the connection when it learns of the handover.

**Tests.** The four tests `OrdinaryMethodTest.ADrain*`.
