# A primary behind a two-way filter blamed its backups, and never handed over

**Found by** a model tester on real processes, with the script `filtered-primary-ignores-sigterm`. A filter dropped the datagrams for the service's port to and from the primary's host, and the log ports worked.
Every call failed, and a drain timed out. Release 363c3cb2 handed over on SIGTERM, so that part was a regression of [the fix for silent main ports](silent-main-port-never-hands-over.md).

**Cause.** The primary's requests for reports were dropped. So it learned of no cut-off client, and it refused both backups as successors for their silent ports.

**Fix.** A silent port counts against a backup only if it is the only one, and the primary's own still receives requests for reports.

The primary also asks a silent backup for its cut-off clients on the log port, with a ping whose first byte is 1. Only a backup whose report has stated that port gets it, so none of 0.2.0 does.

**Cost.** If both backups are really blocked, a drain hands over to one of them, as in the release.

**Tests.** `PrimaryChoiceTest.PrimaryBehindATwoWayFilterHandsOver` and the two after it.
