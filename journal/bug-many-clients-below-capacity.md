# Calls fail below capacity with thousands of clients

**Found by** a model developer's benchmarks: a quarter of the calls of 2,000 clients with timeouts of 3 and 20 ms at 70% of the peak rate
([overload](overload-collapses.md)), and 16% on 100,000 connections in `bench/run sessions`.

**Cause.** Such clients cannot share a datagram among calls, so the server's capacity is below the peak, which is measured with full datagrams. In virtual
time, relative to that lower capacity, 0.1 to 0.5% still fail at 80 to 90% load with timeouts of 2 or 3 ms. That remainder is not isolated.

**Status.** Open. The 100,000 connections were not simulated.

**Test.** `KnownIssue.TwoThousandClientsWithShortTimeoutsFailNoCallBelowCapacity`.
