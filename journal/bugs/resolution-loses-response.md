# A call that awaited its resolution lost a response in transfer

**Found by** a model tester, on real processes.

**Symptom.** A call with `track_resolution` and a response of 4 MiB reached its deadline after the first fragment. Its result and its resolution
were `timeout` and `executed`, without the response, although the connection survived. A retrying session lost it too. So did `cancel` and `close`.

**Cause.** `abandon_call` knew that a call in `kPulling` had run, reported `executed` and released the response. Only an unknown outcome has a resolution.

**Fix.** If the caller awaits the resolution, the call ends as `unknown` and the pull continues. If the connection ends first, the resolution is `executed`.
Reporting `executed` and resolving it later was rejected: programs rely on `on_resolution` running if and only if the result was `unknown`.

**Cost.** Such a response takes its bandwidth, slot and memory after the deadline, as one that began after the deadline always did. A retrying session
waits for it, up to `resolution_timeout`.

**Tests.** `ResolutionTransferTest` in `tests/core/resolution_transfer_test.cc`. Three tests of abandoned pulls had set `on_resolution` only through their fixture;
they now run without it, with the same assertions.
