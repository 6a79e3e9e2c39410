# Smaller calls keep a stream out of the client's queue (open)

**Found by** a model tester. One thread kept the endpoint's `max_queued_bytes` full with calls of 20 KB. Four streams of 4 MiB messages on that `Client`
broke with `timeout`. The previous release breaks them with `queue_full`. No outcome is false.

**Cause.** `ClientEngine::notify_capacity_waiters` reserves nothing, so smaller requests take each free byte before 4 MiB are free.

**Why it is open.** No fix was built. Notifying waiters in order is not enough, because a new call does not wait. Reserving the oldest waiter's
bytes would refuse calls that fit today, for every user of `notify_on_capacity`, and a `Client`'s ring can take the space between the notification and
the call. There was no time to test such a change of admission. A separate `Client` for the streams avoids the bug.

**Test.** `KnownIssueOfStreams.SmallCallsLeaveQueueSpaceForAStream`.
