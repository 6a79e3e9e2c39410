# After a lost HELLO, one connection holds two entries of `max_connections`

Open. Found by a model tester. A regression of 3f4991f.

**Symptom.** A client with 64 connections rotates its key during a partition, and reconnects at 5% loss. A server with a limit of 128 then refuses
some of the 64 connections of a second client, as `server_overloaded` and `not_executed`.

**Cause.** `run_handshake` takes one unanswered HELLO beside an answered route probe for a blocked thread, and omits the predecessor from the next HELLO.
A server with room gives that connection an entry of its own. The abandoned connection keeps its entry until it expires, and `record_new_ack` forgets it.

**Test.** `KnownIssueAbandonedConnectionTest.LostHelloTakesNoSecondEntry`.
