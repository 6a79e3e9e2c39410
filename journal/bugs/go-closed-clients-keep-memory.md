# Go: a closed client kept its ring and a descriptor

**Found by** a model tester (`go-closed-clients-keep-memory`). After 300 jobs that each created and closed a client, the process had
1,244 MiB and up to 294 descriptors more.

**Cause.** Each session handle owns its thread's submission ring and eventfd, and only finalizers freed the handles.

**Fix.** A client has a table of its open sessions, and `Close` [frees each](go-closed-sessions-exhaust-client.md). The script now shows
34 MiB and no descriptor. Opening and closing a session each take the table's mutex once. In C, C++ and Python, a session that outlives its
client still keeps the ring until the program releases it.

**Test.** `TestClosedClientKeepsNoDescriptorWithoutAGarbageCollection`.
