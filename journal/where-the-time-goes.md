# Where the time goes on a fleet

## Questions for about 100 machines

1. 5f3382d kept 75 to 82% of its rate at 1% loss on 1,000 machines, and 90% or more on 20. Does a cluster of 100 show the miss, and does the present build have it?
2. Replicated shards have run only on loopback. With 600 clients per shard, and a round trip of 2 ms whose tail reaches 50 ms, do the default timeouts hold?
   One machine has neither that delay nor a path that charges each machine per datagram.
3. Does one etcd start 400 shards? 1,200 replicas do not fit on the 32 cores that the other measurements share.
