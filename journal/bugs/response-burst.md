# None of a burst of large responses finished

**Found by** a model tester. 50 clients each fetched a 4 MiB response at once, through a link that carries 28 within the timeout. All ended
`timeout`/`executed`; commit f66760e finishes about 19 of each burst.

**Cause.** The pulls share the link equally, so all are late together. A late request is refused in progress, but a response cannot be, and before
its handler has run the server does not know its size.

**Fix.** In an overload, a response that has moved for a quarter of its timeout and is too slow for its deadline is either prioritized or yields. The
late responses pool their rates, and as many are prioritized as that sum carries with a margin of 35%. Responses on schedule take no part. A yielding
one pulls one batch per sixteenth of the timeout and keeps its window. Nothing is refused or discarded.

A first version came from a model developer who was cut off. A second one kept its rule, and corrected three faults:

- Its signal was not negotiated, and meant 1 MB/s to an earlier client. It now needs feature `0x80`; the responses of other clients take no part.
- It delayed every transfer of the connection by up to 62 ms, also short ones with short timeouts. The gap now applies only while the yielding response is the first transfer.
- A response yielded until the prioritized ones had ended, even if they had bottlenecks of their own. It now yields beyond a quarter of the timeout only while one of them is faster than before.

| Finished per burst, timeout of 1 s | Fit | Before | After |
|---|---|---|---|
| 50 x 4 MiB, 1 Gbit/s, real sockets | 28 | 0 | 14 |
| The same in virtual time | 28 | 0 | 17 |
| 27 x 4 MiB, 1% loss, virtual time | 27 | | 27 |
| 50 x 800 KB, 100 Mbit/s, virtual time | 14 | 0 | 8 |
| The same, and 1 Gbit/s from 0.5 s on | 50 | 50 | 50 |

On a saturated machine, three runs of the tester's script finished 1, 38 and 39 of 150. The first was not examined.

**Cost.** One feature bit, so a burst still fails as a whole if either side has an earlier release. A late response whose own link recovers can lose up to 5/16 of its timeout to yielding.

**Failed attempt.** Telling a yielding flow a sixteenth of the link's mean rate needed no change of the client. Its window then took too long to grow again: when
the link got faster after 0.5 s, as few as 28 of 50 responses arrived, instead of all.

**Tests.** `TransferOverload.OneBurstFinishesMostOfWhatFits/Pull`, which is restored, and `PullOverload.*`.

**Still open.** The prioritized windows need about 15 rounds to take the free rate. So 50 responses over a round trip of 20 ms, or 100 through
100 Mbit/s, still finish 0 or 1: `KnownIssue.OneBurstOfResponsesOnALongPathFinishesMostOfWhatFits`.

A second attempt was not kept. On that path the server decides after 450 ms, when at most about eight responses can still finish, so the test also needs an earlier decision.

| Finished in virtual time, of 14 that fit | 50 over 20 ms | 50, short path | 100, short path |
|---|---|---|---|
| Unchanged | 0 | 8 | 0 to 1 |
| A transfer grows by 50 or 100% per round once the queue is short and the total rate has fallen by 30% | 0 | 8 | 0 to 1 |
| A margin of 70% instead of 35% | 0 | 6 | 6 |
| A margin of 120% | 0 | 5 | 5 |
| Growth of 50% and a margin of 70% | 4 | 6 | 6 |

A margin that grows with the ratio of the needed rate to the current one is untried.

A third attempt decided earlier: after an eighth of the timeout, without a confirmed overload, and with progress counted per 1,000 B. It was not kept either.
With margins of 35, 70, 120 and 200%, it finished 0, 5, 4 and 3 of 50 responses over 20 ms, and 8, 7, 5 and 4 over the short path.
Of 50 *requests* over 20 ms none finishes either, because the server starts to refuse them only after 700 ms. They end as `not_executed`.

Requests have the same failure on that path: none of 50 finishes in `KnownIssue.OneBurstOfRequestsOnALongPathFinishesMostOfWhatFits`. No fix was tried for them.
