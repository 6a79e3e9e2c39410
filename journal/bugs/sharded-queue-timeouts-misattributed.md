# A sharded session gave the wrong cause for timeouts in its queue

## A wait for the connection counted as an overload

**Found by** `crpc-simulate --replication --seed 400020696` at ba855cdc, 1 of 42,000 seeds.

**Cause.** Under heavy loss, the answer that opens a connection took 1.4 s. The calls that timed out meanwhile told the load shedder that the session was overloaded. Once the connection was open, it failed each call that
had spent half of its timeout, although the shard was idle. Timeouts with a reason from the shard already bypassed the shedder, but this shard had none.

**Fix.** The resolver also explains a timeout while its connection is not yet open.

**Test.** `CallsThatHaveWaitedForTheirConnectionAreNotShedAsAnOverload`.

## An overload was reported as `unavailable`

**Found by** the benchmark of a takeover at the peak rate.

**Cause.** Slow calls make a client ask the other replicas for a new primary, and it took any replica's reason for the shard's. A deposed or cut-off replica always has one. Calls that timed out behind a busy
primary then reported that reason, and did not count as an overload. The simulation shows this cause; the benchmark's run was not traced.

**Fix.** Another replica's reason counts only while the primary is silent.

**Test.** `OverloadAfterATakeoverIsNotReportedWithTheOldPrimarysReason`.
