# Clients that fetch their results after a takeover cause further handovers

**Found by** a model tester, with the script `resolving-clients-cause-handovers`.

**Symptom.** The primary is killed while 40 connections await 240 MiB of results over links of 250 Mbit/s. Six handovers follow in 14 s, each with the false warning that the clients "reach only" a backup.
Each resets all connections and discards the transfers in progress. In virtual time, none of ten such results has arrived after 8 s, although the link needs 5 s for all.

**Cause.** `ShardResolver` called the primary silent if no connection for new calls got answers. A client with only unresolved calls had no such connection, and
fetched its results on the locator's session. The primary did not count it as active either, so after two rounds of `PeerMonitor` the cut-off clients seemed to be the majority.

**Fix.** A watch reports a connection as cut off only after 100 ms without an answer on any connection that has its calls, its opening or its resolution. The script then has no handover, and all 80 results arrive within about 9 s.
In 5 of 12 runs on a contended host, 129 to 413 of another client's small calls were `server_overloaded` while those results filled the primary's link.
That is the open bug [of large results](large-results-refuse-small-commands.md): the small calls use the same method, and the script's 240 MiB exceed its limit of 224. In four further runs, the two whose records reached 225 MiB had 164 and 423 such refusals,
and the two that stayed at 216 MiB had none. Two runs of the control had no failure. In three of the four, 55 to 176 small calls also timed out, from before the kill until 1.4 s after it, while the large results filled the link.

**Test.** `LongResolutionsCauseNoHandover`. `ShortResolutionsCauseNoHandover` is its control.
