# A descriptor limit was blamed on the backend

**Found by** a model tester. In a gateway with two threads and no free descriptor, each nested call timed out with "the port is filtered, the host is down or the server is stalled".

**Cause.** Such a thread needs a socket of its own for outgoing calls. When it could not open one, it sent from the server's shared port, where the answer was dropped.

**Fix.** The timeout of such a call names the descriptor limit. The call is `not_executed`, and waits as before, because the route search opens the socket once a descriptor is free.
Opening the socket in advance was rejected: every server would hold two more descriptors and a bound port per thread, also without nested calls. The fix costs nothing.

**Test.** `SourcePortTest.NestedCallWithoutASocketNamesTheDescriptorLimit`.
