# A handover during an outage of the store deposed a primary in favour of a dead backup

**Found by** a model tester on real processes, with the script `store-outage-handover-strands-primary`. All of etcd hung while a restarted backup waited to join, and the other backup then lost power.
After etcd resumed, the shard was down until `crpc shard recover`, although its primary had every update. Release 363c3cb2 became healthy by itself.

**Cause.** A primary that lacks the store for a change of members hands over, in case it alone lacks it. The successor sent its swap at once. That waited in etcd's socket, and landed after its sender's death.

**Fix.** A successor reads first, and sends the swap only once the store has answered after the primary's request. My first fix accepted a reply from the last 20 election timeouts, so a drain or a transfer
in the first second of an outage still sent its swap. The successor remembers the request for 20 election timeouts, because the primary's own expires after ten, and a slow store would otherwise prevent every handover.

The primary also asked the same backup again and again, although that one alone lacked the store. It now turns to the other when a request expires.

**Cost.** A handover takes one more round trip to the store. The old primary serves meanwhile.

**What remains.** An outage can begin between the read and the swap, as during any takeover.

**Tests.** `StoreErrorTest.SuccessorSendsNoSwapDuringAnOutageOfTheWholeStore` and the three after it.
