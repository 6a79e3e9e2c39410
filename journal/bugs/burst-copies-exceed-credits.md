# Redundant copies of a burst took no credits

**Found by** a model tester, behind a proxy with 5 ms of delay and 1% loss each way. A session with 32 slots and 32 credits had up to 61 request
datagrams in flight, against guarantee 3. The copies were new since the last release.

**Cause.** `SendScheduler::send_redundant_requests` checked the congestion window and no credits.

**Fix.** Each copy takes a free shared credit of its call's session, and is omitted if there is none. The credit returns with the call's slot, or
at PENDING. Like the credits of a transfer, it makes a silent connection give way to a session that waits for credits.

**Test.** `BurstCopies.TakeSharedCredits`. The tester's script shows at most 32 datagrams.

**Cost.** A session whose `credit_count` equals its `slot_count`, or whose transfers hold all shared credits, repairs a burst's losses by retransmission
only. A default session has 1,024 shared credits. Each completed call tests one more bit.
