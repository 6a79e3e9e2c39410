# Open: responses wait behind an overload of requests

**Found by** a model tester. Four clients made 100 calls/s with requests of 1 MB and responses of 200 KB, on a full-duplex link that carries 29. At most one succeeded in 8 s; with responses of 64 B, about 150.
In virtual time the goodput only halves.

**Probable cause.** `TransferSet::start_pull` puts a pull behind all pushes of its rank, so an executed call's response waits for every queued request.

**Status.** No fix was tried. The next attempt should put a pull ahead of the pushes of its rank that have sent nothing.

**Test.** `KnownIssueLargeMessageOverload.ResponsesDoNotWaitBehindAnOverloadOfRequests`.
