# Clients that fetch their results after a takeover cause further handovers (open)

**Found by** a model tester, with the script `resolving-clients-cause-handovers`.

**Symptom.** The primary is killed while 40 connections await 240 MiB of results over links of 250 Mbit/s. Six handovers follow in 14 s, each with the false warning that the clients "reach only" a backup.
Each resets all connections and discards the transfers in progress. In virtual time, none of ten such results has arrived after 8 s, although the link needs 5 s for all.

**Cause, from reading the code and from those warnings.** `ShardResolver` calls the primary silent if no connection for new calls gets answers. A client with only unresolved calls has no such connection, and
fetches its results on the locator's session. The primary does not count it as active either, so after two rounds of `PeerMonitor` the cut-off clients seem to be the majority.

**No fix was tried yet.**

**Test.** `LongResolutionsCauseNoHandover`, an expected failure. `ShortResolutionsCauseNoHandover` is its control.
