# Calls ran on another shard after a failed lookup

**Found by** a model tester. Two shards without service names restarted with exchanged addresses while the lookup of the host name failed: 14 of 15 calls ran on the
other shard and returned `ok`. A client without a free descriptor sufficed, because `getaddrinfo` then fails too. The first guarantee stated this as an exception.

**Cause.** `NameState` recorded only that a lookup had ended, and `ServerVerifier` took that as the confirmation of a new server process.

**Fix.** Only a successful lookup that started after the server's first answer, or a matching service name, confirms it. While calls wait, a failed lookup is repeated every
0.2 to 1 s. A call that reaches its deadline is `timeout` and `not_executed`, with the resolver's error in its message. The exception is deleted.

**Cost.** While the resolver fails, a session without a service name cannot use a server that has restarted, or make its first connection. It keeps using a process that was confirmed before.

**Tests.** `VerificationTest.FailedLookupConfirmsNoNewServer` and `WaitingCallRunsOnceALookupSucceeds`. `crpc-simulate --routing` now also fails lookups in clusters without service
names, which it had avoided. `HostNameTest.FailedLookupKeepsTheAddresses` asserted the bug for a first connection, and now reconnects to a confirmed process.
