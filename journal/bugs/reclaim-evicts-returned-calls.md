# Reclaiming queue space counts the calls of a lost connection

**Found by** a model tester. Ten sessions to a killed server had calls in slots, and had filled a `max_queued_calls` of 100. After `give_up_timeout`, one call to a second server
failed 104 to 144 calls with `queue_full` instead of 11, and left `queued_calls` at 0.

**Cause.** Since 03b9225 the endpoint's limit omits returned calls, but `Peer::queued_count` includes them. `fail_calls_over_share` compares that count
with the limit.

**Fix.** It neither counts nor fails returned calls. Three of 300,000 simulator seeds, such as 870185506, had failed the check of the queue limit too.

**Cost.** One counter per server name.

**Test.** `QueueShareTest.ReclaimCountsNoCallOfALostConnection`.
