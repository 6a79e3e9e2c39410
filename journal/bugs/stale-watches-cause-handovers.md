# Stale watches made healthy primaries hand over

**Found by** a model tester on real processes, with the script `stale-watches-cause-handovers`. A client with a call at each of 64 shards lost its whole network for 5 s. After that had healed, 53 of the shards handed over.

**Cause.** A watch states how many connections are cut off, and the backup repeats that for as long as the watch waits. A primary [decides after 250 ms](../choosing-the-primary.md), which assumed a watch of 200 ms.
But [watches now last 8 ms per watched shard](../client-control-traffic.md), here 512 ms. Those that were written during the outage arrived after it, and outlived the silence that they reported.

**Fix.** It has two parts.

- A client cancels a watch of over 200 ms once its report is no longer true. The backup then answers it, and stops counting it.
- A watch to a replica whose last request has failed reports nothing, because the client does not reach that replica either. Without this part, one of two runs of the script still moved 4 shards. With both, none of three runs moved any.

**Not chosen.** A report that expires after 200 ms would never add up to 250 ms for a client with many unreachable primaries. Short watches for cut-off clients would exceed the budget whenever a zone fails.

**Cost.** A CANCEL and its answer per backup, after a stall of over 25 shards that ends without a takeover. A backup of 0.2.0 counts a cancelled watch until its wait ends.

**Test.** `LongWatchTest.OnlyALastingLossOfThePrimaryAloneCausesAHandover`. It fails without the cancellation, but the second part shows only in the script.
