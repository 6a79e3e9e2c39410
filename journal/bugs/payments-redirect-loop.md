# Payments: a primary and its standby redirected to each other

**Found by** a model tester.

**How it showed.** The promoted standby restarted with `--replicate-to` the old primary while that one still ran. After the old one became its
standby, nothing was served.

**Cause.** The old primary answered the stream with "promoted", which deposed the new one until its next restart.

**Fix.** [Only a higher epoch deposes a primary](payments-unpromoted-peer.md), and the old primary's is lower.

**Cost.** A primary makes four `ExchangeState` calls a second to each peer.

**Tests.** `PaymentsRoleTest.RolesAreExchangedWhileTheOldPrimaryRuns`.
