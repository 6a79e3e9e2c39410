# None of a burst of large responses finished

**Found by** a model tester. 50 clients each fetched a 4 MiB response at once, through a link that carries 28 within the timeout. All ended
`timeout`/`executed`; commit f66760e finishes about 19 of each burst.

**Cause.** The pulls share the link equally, so all are late together. A late request is refused in progress, but a response cannot be, and before
its handler has run the server does not know its size.

**Fix.** In an overload, a response that has moved for a quarter of its timeout and is too slow for its deadline is either prioritized or yields. The
late responses pool their rates, and as many are prioritized as that sum carries with a margin of 35%. Responses on schedule take no part. The server
states the longest interval of transfers to a yielding one, whose client then sends one batch per sixteenth of the timeout and keeps its window. Yielding
ends when no prioritized response remains. Nothing is refused or discarded. A client of an earlier release slows to 1 MB/s instead.

| Virtual time, timeout of 1 s | Fit | Before | After |
|---|---|---|---|
| 50 x 4 MiB, 1 Gbit/s | 28 | 0 | @A@ |
| 100 x 4 MiB, 1 Gbit/s | 28 | | 15 |
| 50 x 800 KB, 100 Mbit/s | 14 | 0 | 8 |
| The same, and 1 Gbit/s from 0.4, 0.5 or 0.6 s on | 50 | 50 | 50 |

**Cost.** A yielding response learns up to a sixteenth of its timeout late that it may continue. So one that would just have arrived, because the link
recovered at the last moment, can now be late.

**Failed attempt.** Telling a yielding flow a sixteenth of the link's mean rate needed no change of the client. Its window then took too long to grow again: when
the link got faster after 0.5 s, as few as 28 of 50 responses arrived, instead of all.

**Still open.** The prioritized windows need about 15 rounds to take the free rate. So 50 responses over a round trip of 20 ms, or 75 to 100 through
100 Mbit/s, still finish 0 to 2.

**Tests.** `TransferOverload.OneBurstFinishesMostOfWhatFits/Pull`, `PullOverload.YieldingResponsesFinishIfTheLinkGetsFaster`, and for the rest
`KnownIssue.OneBurstOfResponsesOnALongPathFinishesMostOfWhatFits`.
