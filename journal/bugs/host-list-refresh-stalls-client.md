# Each refresh of a long list of host names stalled the client's thread

**Found by** a model tester (`host-list-refresh-stalls-client`). The fix of [hung-lookup-delays-other-names](hung-lookup-delays-other-names.md) caused it, and no release has it.

**Symptom.** With 400 names, all calls of the thread stalled for 188 ms every 10 s. While the DNS server was silent, the process had 1,602 threads.

**Cause.** The endpoint's thread started a thread per name. Each result joined the list in quadratic time under the mutex of all names, and notified every listener.

**Fix.** The lookups of a list wait in one queue. The caller starts one thread, and each thread starts the next, up to 64. Only a changed entry joins the list, with a set. A refresh without a change notifies once.
An entry gets overlapping lookups only while its list has fewer than 16 unfinished ones, so that a few hung names cannot take all threads. The script's slowest call now takes 6 ms.

**Cost.** If about 50 names of one list hang together, the others wait for the resolver's timeout.

**Test.** `ServerNameLookupTest.LongListUsesFewThreadsAndNotifiesOnce`.
