# An overload of 64 KiB transfers from 40 connections lost its goodput

**Found by** a model tester. At 800 calls/s on a link that carries 430, under 20 succeeded per second, and nothing was refused.

**Cause.** The server leaves transfers of up to 66 KiB to the client, which sheds only untransmitted calls. 7ea45f8 had already fixed the requests (430 calls/s).
A small request for such a response passed the waiting pulls, because it needs almost none of the window. So every call ran, and then timed out in the queue of pulls.

**Fix.** While a connection's transfers are overloaded and a pull is next, a call whose predicted response is over twice its request stays untransmitted.
The existing rule then sheds it after half of its timeout. The tester's script gives 425 responses per second instead of 8.

**Cost.** In virtual time, a lone overloaded client on a path of 10 ms gets 83 to 91% of the capacity in three of six cases, instead of 96 to 98%.
At 0.5 and 0.9 times the capacity, none of 36 cases changed by over one point (1 to 40 clients, 8 to 64 KB, timeouts of 0.1 to 1 s, paths of 50 us and 10 ms).

**Failed attempts.** Holding requests of any size cut four clients with 64 KiB each way from 98 to 74%. Also holding the calls behind a partial allowance changed nothing.

**Test.** `LargeMessageOverload.ShortTransfersOfManyConnectionsKeepTheLinkUseful`.

**Open.** If a connection's share carries only a few calls per timeout, shedding in the clients is not enough. At five times the capacity, 200 connections with 64 KiB each way
keep 1%, as before. 40 connections with responses of 30 KB, a timeout of 100 ms and a path of 10 ms keep 14%, instead of none.
Admitting short transfers in the server was not tried; it would take the backlog's lock for each. The expected failures are
`KnownIssue.ShortTransfersOfHundredsOfConnectionsKeepTheLinkUseful` and `ShortResponsesWithShortTimeoutsKeepTheLinkUseful`.

The fix also cured the case of 60,000 B in `KnownIssue.FewClientsWithLargeResponsesKeepTheGoodputOfSlowHandlers`. That test now requires it, and expects the failure at 300,000 B.

Since [shedding no longer prolongs an overload](stall-sheds-requests-for-ever.md), the responses of 40 connections keep 247, 338 and 260 calls/s with requests of 32 B, 4 KiB and 64 KiB.
Each misses the limit of 350 in the expected failure `ShortResponsesOfManyConnectionsKeepTheLinkUseful`. `ShortResponsesOfManyConnectionsDoNotCollapse` guards what remains of the fix.
