# A handover during an outage of the store deposed a primary in favour of a dead backup

**Found by** a model tester on real processes, with the script `store-outage-handover-strands-primary`. All of etcd hung while a restarted backup waited to join, and the other backup then lost power.
After etcd resumed, the shard was down until `crpc shard recover`, although its primary had every update. Release 363c3cb2 became healthy by itself.

**Cause.** A primary that lacks the store for a change of members hands over, in case it alone lacks it. The successor sent its swap at once. That waited in etcd's socket, and landed after its sender's death.

**Fix.** A successor sends the swap only if the store has answered it within 20 election timeouts, and otherwise reads first. The primary asks only after 40.

The primary also asked the same backup again and again, although that one alone lacked the store. It now turns to the other when a request expires.

**Cost.** In a service of over 100 shards, which reads less often, a handover can take one more round trip to the store. The old primary serves meanwhile.

**What remains.** A drain or a transfer in the first second of an outage still sends its swap.

**Tests.** `StoreErrorTest.SuccessorSendsNoSwapDuringAnOutageOfTheWholeStore` and `PrimaryThatLeavesTurnsToTheBackupThatHasTheStore`.
