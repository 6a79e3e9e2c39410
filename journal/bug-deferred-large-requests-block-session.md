# Open: sixteen deferred large requests block all others of a session

**Found by** two model testers, on real processes.

**Symptom.** With 16 deferred calls of over 2,000 bytes, or one backlogged stream, every further such call of a default session times out in its queue, although most slots are free.

**Cause.** Large requests get half of the 32 base slots, and none of the slots that deferred calls add.

**Failed attempt.** They also got the slots that their own deferrals had added, those of over 66 KiB up to a total of 64 MiB. Model testers then found four regressions:

| Load | Effect |
|---|---|
| 200 requests of 3 KB with responses of 1 MB | [Their responses took every slot](bug-deferred-responses-take-all-slots.md) |
| An overload with requests of 1 MB | [No goodput](bug-deferred-long-requests-collapse.md), and after a fix none for 4 s |
| A spike of 2 s with requests of 3 KB | No goodput for 10 s, and 230 unknown outcomes instead of 19 |
| 300 worker-pool calls of 3 KB with responses of 4 MB | Over half ran and lost their responses at the server's memory limit |

The 16 slots are what bounds a session's work and responses in the server. A lost response is worse than a wait, so the change was undone.

**Tests.** `KnownIssueDeferredSlotTest.DeferredLargeRequestsBlockNoOtherLargeRequest`. `DeferredSlotTest.BurstOfLargeRequestsLosesNoResponse` fails with the attempt.
