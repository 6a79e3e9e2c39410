# The records of exited clients exhausted the replicas' memory

**Found by** a model tester, with the script `exited-clients-exhaust-replica-memory`.

**Symptom.** 400 clients that each sent one large command and exited left gigabytes on every replica for five minutes.

**Cause.** Only a connection's next command acknowledged its last, and a clean close was treated like a crash.

**Fix.** CLOSE has a flag with which the client states that it will resolve nothing, and the primary then logs the connection's expiry behind its commands. The
server cannot infer that: a client also closes connections that it is about to resolve, even gracefully after it has given up a hung call. A release call would
not do either, because a destructor cannot wait for it.

With a [hard limit](large-command-results-stop-all-replicas.md), idle clients could block a shard for ever. So above 16 MiB of records the sockets log, every
100 ms, what each connection has acknowledged since. That also works for clients of version 0.2.0, whose closed connections still wait for their expiry.

**Cost.** 32 bytes of log per active connection and 100 ms, only above 16 MiB. The script now peaks at 12 MiB.

**Tests.** `RecordLimitTest.*`.
