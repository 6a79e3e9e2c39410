# A single client's overload of large requests ends every call as unknown

**Found by** a model tester. One client sent 45 requests/s of 4 MB, with a timeout of 1 s, over a link of 1 Gbit/s that carries 29. Only the first 38 or 39 of 406 calls succeeded.
366 or 367 ended as `timeout` and `unknown`, and none was refused. `crpc-ledger load` shows it too: 468 of 540 calls of 1 MB at 250 Mbit/s.

**Cause.** Each request starts when its predecessor expires, too late to finish. `LoadShedder` counts no timeout of a partly sent request
(`src/core/client/client_connection.cc:318`), so the client detects no overload. The server sees one transfer at a time, and since 21162fc refuses no lone
transfer (`src/core/admission/tracked_transfer.cc:36`). Without that condition, 10 calls end as `unknown`, but the goodput is still only 3.5 calls/s.

**Test.** `KnownIssue.LoneClientKeepsItsGoodputInAnOverloadOfRequests`, an expected failure.
