# Callers of ordinary methods do not count as clients that reach the primary

**Open. Found** in virtual time, where a tenfold overload with only ordinary methods caused one or two handovers. I could not repeat that in 90 variations of the handlers' time, the clients, their timeouts and the loss.
The cause shows without any overload: one cut-off client moves a primary that ten callers of an ordinary method reach. Ten callers of commands keep it.

**Cause.** `CallQueue` counts the active connections for [the majority rule](../choosing-the-primary.md), and sees only replicated calls.

**Why it stays.** The server's engine would have to count connections on the path of every call, replicated service or not. Its count of handlers is no substitute: one busy client would then outvote any number of cut-off ones,
which is [another bug](one-client-keeps-blocked-primary.md).

**Test.** `KnownIssueHandoverTest.CallersOfOrdinaryMethodsOutnumberOneCutOffClient`.
