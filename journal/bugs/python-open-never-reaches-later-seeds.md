# Opening a sharded session never reached a live seed behind seeds that were down

**Found by** a model tester (`python-open-never-reaches-later-seeds`). Python failed behind 21 such seeds, or behind two if the third was
150 ms away. C failed behind 210.

**Cause.** The search asked one seed at a time, for 50 ms at first. Python restarted it every second to check for signals.

**Fix.** `ShardMapFetch` runs on the endpoint's thread. It asks the first seed, and every 25 ms twice as many others, up to 16, while the
earlier requests continue until the deadline. C++ blocks on its result, C and Go use a completion queue, and Python waits as for a call.
The script's two cases open after 0.1 s and 0.6 s.

Asking all seeds at once would be simpler, but a fleet of restarting gateways would then shake hands with every listed replica.

**Cost.** If the first seed needs more than 25 ms, the client starts up to 640 handshakes per second until one seed answers. The requests
that are then cancelled count as failed calls.

**Tests.** `ShardedTest.OpeningReachesALiveSeedBehindManyThatAreDown`, `ShardedTest.OpeningAsksOnlyTheFirstSeedIfThatAnswers` and
`test_live_seed_is_reached_behind_seeds_that_are_down`.
