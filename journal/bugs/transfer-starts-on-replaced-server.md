# Large calls went to the old address after `set_addresses`

**Found by** a model tester, as a lead. In a simulation with eight connections, of which a handler blocked the first, up to 20 untransmitted calls of 3 KB
left for the replaced server, in 5 of 8 rounds.

**Cause.** A parallel connection retires in its own turn, and a poll gives only a few connections one. Bulk batches have a separate list, which still served it.

**Fix.** A parallel connection whose first connection has ended or leads elsewhere has no bulk demand. Its transmitted transfers continue once it has retired.

**Cost.** Those transfers pause for a few polls.

**Test.** `ParallelConnectionsTest.NoTransferStartsOnAParallelConnectionAfterSetAddresses`.
