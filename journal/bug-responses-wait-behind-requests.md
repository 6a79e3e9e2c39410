# Responses waited behind an overload of requests

**Found by** a model tester. Four clients made 100 calls/s with requests of 1 MB and responses of 200 KB, on a full-duplex link that carries 29. At most one succeeded in 8 s; with responses of 64 B, about 150.
In virtual time the goodput only halves.

**Cause.** `TransferSet::start_pull` put a pull behind all pushes of its rank, so an executed call's response waited for every queued request.

**Fix.** A pull goes ahead of the transfers of its rank whose calls are younger. In virtual time, 19 to 22 calls/s now succeed, against 21 to 23 with responses of 64 B.
On real sockets, 147 to 159 calls of a 6 s run succeed instead of 65 to 79, in three alternating runs.

**Cost.** A request in progress pauses for the response of an older call, because both directions share a window. With responses of 1 MB, 12 to 16 calls/s succeed.

**Test.** `LargeMessageOverload.ResponsesDoNotWaitBehindAnOverloadOfRequests`.
