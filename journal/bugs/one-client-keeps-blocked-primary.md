# One client kept a primary that no other reached

**Found by** a model tester on real processes, with the script `one-client-keeps-blocked-primary`. A firewall blocked the primary's main port for the backups and for ten of eleven clients.
The ten failed every call for as long as the eleventh kept calling.

**Cause.** The majority rule needs the backups' observations, which use that port. The [rule for a silent port](silent-main-port-never-hands-over.md) needed 1.5 s without any call.

**Fix.** The second rule now applies the majority too: it compares the cut-off clients in the backups' reports with the connections that have called or opened in those 1.5 s.

A full socket also drops observations, and may be one client's work. So the rule waits while the server is saturated, which it takes from the time in polls and in slow handlers.
That replaces the count of slow handlers, which missed a flood of handlers under 1 ms: ten waiting clients moved such a primary.

**Cost.** A filtered primary looks like a saturated one while the admitted clients keep three quarters of a server thread busy, or a third with slow handlers, and then it stays.

**Tests.** `PrimaryChoiceTest.PrimaryWhoseMainPortAdmitsOnlyAMinorityHandsOver` and the two after it.
