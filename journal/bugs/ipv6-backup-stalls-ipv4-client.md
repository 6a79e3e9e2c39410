# One IPv6 replica stops an IPv4 client at the next takeover

**Found by** a model tester on real processes, with the script `ipv6-backup-stalls-ipv4-client`. All calls failed with "cannot send to [::1]:7402", although the primary and a majority had IPv4 addresses.

**Cause.** Opening a session to that replica threw in `ShardLocator::watch_shard`. The resolver caught the error for its whole step, and so never sent the requests that would have ended the stall.

**Fix.** The watch, the refresh and the presentation of claims skip a replica to which the endpoint cannot send. If that replica is the primary, the calls still fail with that message. It costs one exception per watch of that replica.

**Test.** `AClientFollowsATakeoverAlthoughItCannotSendToOneReplica`.
