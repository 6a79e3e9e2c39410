# Payments: the start delay ended before a reachable peer's call

**Found by** a model tester.

**How it showed.** A primary restarted on an old journal just after its standby's call, with a round trip of 20 ms, and confirmed an overdraft.

**Cause.** The peer's next call, 250 ms later, failed with `server_restarted`. The one after it came after the delay of 500 ms.

**Fix.** That call is repeated at once, and the interval is 125 ms. An interval of 50 ms without the repeat also worked. But the failover
simulation crashes a process every 40 datagrams, and with that traffic one seed's standby never outlived its start delay.

**Cost.** Eight calls a second to each peer, instead of four. A peer whose call takes longer than the delay still counts as cut off.

**Tests.** `PaymentsRestoreTest.DistantStandbyCallsWithinTheStartDelay`, with a round trip of 50 ms. A longer one needed [a longer delay](payments-start-delay-after-downtime.md).
