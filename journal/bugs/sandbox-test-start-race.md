# The sandbox test depended on a fast start of its server

**Found by** a CI run on a loaded machine: `Sandbox.LedgerWorksUnderGvisor` saw no bulk bytes per second.

**Cause.** The test starts the server and the load together, and that rate counts only calls that finish within the load's first second. A server that starts
2.5 s late gives the same report, with every call successful. With 24 copies at once, half of the runs failed, on commit 5f3382d too.

**Fix.** The test requires that bulk calls were issued and that all of them succeeded, as it does for small calls.
