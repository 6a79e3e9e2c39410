# Sixteen deferred large requests block all others of a session

**Found by** two model testers, on real processes.

**Symptom.** With 16 deferred calls of over 2,000 bytes, or one backlogged stream, every further such call of a default session times out in its queue, although most slots are free.

**Cause.** Large requests get half of the 32 base slots, and none of the slots that deferred calls add.

**Failed attempt.** They also got the slots that their own deferrals had added, those of over 66 KiB up to a total of 64 MiB. Model testers then found four regressions:

| Load | Effect |
|---|---|
| 200 requests of 3 KB with responses of 1 MB | [Their responses took every slot](deferred-responses-take-all-slots.md) |
| An overload with requests of 1 MB | [No goodput](deferred-long-requests-collapse.md), and after a fix none for 4 s |
| A spike of 2 s with requests of 3 KB | No goodput for 10 s, and 230 unknown outcomes instead of 19 |
| 300 worker-pool calls of 3 KB with responses of 4 MB | Over half ran and lost their responses at the server's memory limit |

The 16 slots are what bounds a session's work and responses in the server. A lost response is worse than a wait, so the change was undone.

**Fix for other methods.** While deferred calls hold those slots, a method that has no large request in flight takes one more. A backlog of one method
thus still has 16 calls in the server. Each method has its own list of queued large requests, so finding that call does not read the backlog.

**High priority.** That fix stopped at 24 large requests in total. A model tester found that a backlog of `Priority::kHigh`, which takes 31 slots, still blocked every other method.
The rule is now that small calls keep eight slots. Its cost: a session with over eight further methods can have more than 24 large requests in the server, one for each.
`DeferredSlotTest.OtherMethodPassesADeferredBacklogOfHighPriority` shows it.

**Still open.** Further large requests of the same method wait. The client cannot tell them from the loads in the table.

**Cost.** 16 bytes per queued, deferred or large call. With requests of 3,000 bytes, seven alternating runs of `crpc-bench-closed-loop` have a median of
237,000 calls/s before and 239,000 after, and a worst run of 159,000 and 195,000.

**Tests.** `DeferredSlotTest.DeferredLargeRequestsBlockNoOtherLargeRequest`, `OtherMethodPassesADeferredBacklogOneCallAtATime`, and the expected failure
`DeferredLargeRequestsBlockNoLargeRequestOfTheirMethod`. `DeferredSlotTest.BurstOfLargeRequestsLosesNoResponse` fails with the attempt.

**Closed** by [one estimate per session, and a memory rule without one](../response-size.md). Its tests are now regular ones.
