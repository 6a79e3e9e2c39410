# A session that was opened after `wrong_service` inherited the old service name

**Found by** a model tester. A host name moved between two servers of one service and then to another service. The session that the application opened
after `wrong_service` failed likewise, although it had never connected.

**Cause.** A regression: since a host name can have several peers, the new session joined that of an idle session, which had learned the old name.
`ConnectionPool::verify_server` detached only the refused peer.

**Fix.** It detaches every peer of the name that would refuse the new service.

**Cost.** None on the data path.

**Test.** `ServiceNameTest.ReopenedSessionInheritsNoNameFromAnIdleSession`.
