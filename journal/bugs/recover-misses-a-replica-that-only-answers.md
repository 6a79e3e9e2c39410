# The tool missed the best copy, although a replica was talking to it

**Found by** `crpc-simulate-consensus`, with seed 730212862 (`recovery`). After several changes of the addresses on a restored store, and a new creation, the tool proposed an empty log. The replica with the data only answered the vote requests of one that the tool had found.

**Cause.** A status listed the peers that had asked for a vote, but not those that had sent one.

**Fix.** It lists both.

**What remains.** A backup at an address that the store has lost makes itself known only after its election timeout, which stalls raise to 500 ms. In seed 730198916 the dead primary's delayed heartbeats had reached it 180 ms before the tool ran, so the tool proposed a former member's copy.
It did print that the shard may have moved. The simulator still reports that case.

**Test.** `ShardRecoveryTest.StatusListsAPeerThatHasOnlyAnsweredAVoteRequest`.
