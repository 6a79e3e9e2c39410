# A primary with a lossy link never hands over, and an unreachable one does so late

**Found by** a model tester, on real processes.

**Symptom.** The primary's link loses a third of its packets. Half of all calls fail for as long as that lasts, beside two healthy backups. In virtual time, with a round trip of 1 ms, about 3,700 of
10,000 calls/s succeed, and all of them after an operator's handover. A primary that reaches its backups but no client hands over after 2 to 3 s, so calls with the default timeout of 1 s fail meanwhile.

**Cause, from reading the code.** Only silence counts. Enough heartbeats pass a lossy link to prevent a takeover, and a client reports the primary to the backups only while none of its connections gets an
answer. `PeerMonitor` compares the counts of those clients once a second, and needs two such rounds in a row. The failures themselves come from [the rate on a lossy path](heavy-loss.md).

**Fix.** The backups ping the primary and each other, count late pings and lost packets, and report cut-off clients as soon as they have any. See [choosing the primary](../choosing-the-primary.md).

**Tests.** `PrimaryWhoseLinkLosesAThirdHandsOver` and `PrimaryThatNoClientReachesHandsOverWithinTheDefaultTimeout` of `PrimaryChoiceTest`.
