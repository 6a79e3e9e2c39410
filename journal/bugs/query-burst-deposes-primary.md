# A burst of slow queries deposes one primary after another

**Found by** a model tester on real processes, with the script `query-burst-deposes-primary`. Sixty queries of 200 ms caused 3 to 9 takeovers, and twice had not finished after 50 s.

**Cause.** The limit of 100 election timeouts applied to a whole turn of the log thread. After cheap queries, one turn takes up to 64 calls of a socket.

**Fix.** `WorkMonitor` restarts the limit whenever a probe finds [another query running](slow-query-stops-every-primary.md). The log thread reads no clock for that. The burst takes 12.1 s, without a takeover.

**Limits.** Other calls wait behind the whole burst, and the commands of one turn still share one limit.

**Test.** `WorkMonitorTest.EachQueryOfATurnHasItsOwnLimit`.
