# Go: `Client.Close` waited for the opening of a sharded session

**Found by** a model tester (`go-close-waits-for-open`). While the seeds of an opening were down, `Close` took 9.8 s, about 700 later
calls were executed, and `FormatMetrics` blocked.

**Cause.** The blocking C function ran under the client's read lock. `Close` took the write lock before it closed anything, and a waiting
writer blocks all later readers.

**Fix.** An opening [waits without the lock](go-open-holds-a-thread.md). `Close` first ends the openings and closes the sessions, and only
then takes the lock, and other methods return `ErrClientClosed` instead of waiting for it. `Close` itself still waits for a DNS lookup
or a `SetCredentials` in progress, but no call does.

**Tests.** `TestOpeningsHoldNoThreadAndEndWithTheirContextOrClient`, and `test_close_ends_an_opening` for Python.
