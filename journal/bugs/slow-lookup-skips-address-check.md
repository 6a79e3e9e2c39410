# A slow lookup skips the address check

**Found by** a model reviewer. The first guarantee had gained this case as an exception; the release behaves the same.

**Symptom.** A process with the session's service name starts at an address that the host name has lost. If the lookup takes 500 ms, calls run there; at 240 ms none does.

**Cause.** `ServerVerifier` accepts a matching service name after 250 ms without the lookup's result.

**No fix.** The guarantee requires the result, and the protocol promises that such calls wait at most 250 ms. Until the result arrives, the client cannot tell a removed address from a kept one,
so one of the two must fail. The exception is deleted from the guarantee, and the README lists the bug.

**Undone attempt.** Commit c21ec9f deleted the limit of 250 ms, and a script's 73 calls at the removed address became none. But a hung resolver then stopped every first connection and every restart of a named service,
against that promise, and a lookup that timed out still admitted the process.

**Test.** `KnownIssueSlowLookupTest.NewProcessAtARemovedAddressGetsNoCall`.

**Closed** by [required service names](../required-names.md): DNS is now only a hint, and the guarantee is stated by service name.
