# A connection that is diverted in both directions runs its calls on another server

**Found by** a model's reading of `docs/security.md` in 5f3382d, which both promised protection against any diversion and listed this one as unprotected.

**Cause.** The client sees the same datagrams as behind destination NAT, which it must support. Without a service name, nothing tells two servers with one key apart.

**Not fixed.** A fix has to reject NAT or require service names. The promise had been given an exception, and has its released words again.

**Test.** The expected failure `KnownIssueRoutingTest.ConnectionDivertedInBothDirectionsRunsNothingThere`.

**Closed** by [required service names](../required-names.md): servers and sessions need a service name.
