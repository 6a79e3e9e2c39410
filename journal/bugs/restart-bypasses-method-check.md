# A restart or pause of the member that lacked a command let that command into the log

**Found by** a model tester, with the script `restart-bypasses-method-check`.

**Symptom.** A client called a new command before the third replica had it. The calls were refused until that replica restarted with its earlier release, or paused for 3 s. Then some were committed, and it stopped at the first.

**Cause.** A restart changes the member id, and the primary ignored a profile with another id until the next report. A silent member's list of methods also lapsed after two rounds.

**Fix.** The list of an address counts until a report from there replaces it. It lapses only for a method that the primary's process has applied, because only then can the member have stopped at such a command.

**Cost.** If the member that lacks a method stays down, that method is refused until the member is upgraded or replaced. That includes an existing method that the primary has not applied since its start.

**Tests.** `ApplicationUpgradeTest.ACommandStaysRefusedWhileTheMemberThatLacksItIsPausedOrRestarts` and `PeerReleasesTest.ARestartedMemberLacksTheMethodsOfItsPreviousProcessUntilItReports`.
