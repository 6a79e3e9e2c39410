# The statistics of a stopped server lacked its last answers

**Found by** a model tester, in 7 of 200 stops without a drain. The release has it too.

**Cause.** A thread copied its statistics before the endpoint's destructor sent and counted the last replies.

**Fix.** It keeps the statistics themselves. The script now has no mismatch in 100 stops.

**Cost.** None.

**Test.** `WorkerPoolTest.FinalStatisticsCountTheRepliesOfTheShutdown`.
