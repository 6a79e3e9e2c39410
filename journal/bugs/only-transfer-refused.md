# An idle server refused its only transfer

**Found by** a model tester. One 4 MiB request with a timeout of 5 s crossed a path that carried 4 Mbit/s for 2.5 s and then 1 Gbit/s. It ended
`server_overloaded`; commit f66760e completes it.

**Cause.** The backlog takes the rate of the current senders for the link's capacity, so one slow sender is an overload. A request that is behind
schedule was then refused to make room for the others, although there were none.

**Fix.** A request in progress is refused only if the backlog has a second transfer, or [just before its timeout](lone-transfer-ends-unknown.md). Two senders on separate slow paths still look like two on one slow link,
so one of them can be refused, explicitly and as `not_executed`.

**Test.** `FeasibleLoad.OnlyTransferOfAServerSurvivesASlowStart`.
