# A backlog moved to another server in one poll

**Found by** a model tester, at ba855cdc and 9135fda3. An overloaded `Endpoint` had about 200,000 queued calls in 32 sessions to a name with three addresses. When a server drained or went down,
the thread finished nothing for 140 to 220 ms, and 135,000 calls ended 30 to 230 ms after their deadlines. The worst was 645 ms, with two such threads. The same overload without a fault of a server was at most 14 ms late.
No outcome was false.

**Cause.** `AddressBalancer::move_queued_calls` moved a member's whole queue at once, and each call left and entered a tree of deadlines. In a profile, those two functions fill the pauses.
Between the pauses the largest cost, 16% of all samples, was the pass over a session's queue that finds cancelled calls.

**Fix.** A poll moves at most 1,024 calls, and the rest fail only once none can move. The same mistake was in the failure of a down server's calls, of a refused handshake's and of a closed session's, and in the shedding of late calls.
See [work per poll](../queued-call-costs.md#work-per-poll).

**Tests.** `BacklogWorkTest.BacklogMovesToAnotherServerInShortPolls` and the others of that suite.
