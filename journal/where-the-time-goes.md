# Where the time goes on a fleet

## Questions for about 100 machines

1. 5f3382d kept 75 to 82% of its rate at 1% loss on 1,000 machines, and 90% or more on 20. Does a cluster of 100 show the miss, and does the present build have it?
2. Replicated shards have run only on loopback. With 600 clients per shard, and a round trip of 2 ms whose tail reaches 50 ms, do the default timeouts hold?
   One machine has neither that delay nor a path that charges each machine per datagram.
3. Does one etcd start 400 shards? 1,200 replicas do not fit on the 32 cores that the other measurements share.

100 machines did not show the miss, and they found that [clients overload slow shards](bugs/watches-overload-slow-shards.md).

## Questions for 1,000 machines

1. Does 5f3382d miss again at that size, and does the present build?
2. Where does the time of the main job go on 402 replicated shards with 595 clients, and what breaks it? The smaller cluster could not stand in: ten sockets per client
   back off less than one, and ten shards per server filled its core.
