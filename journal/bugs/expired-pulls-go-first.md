# After a spike of large responses, a retrying session failed every call

**Found by** a model tester, in the fix for [lost resolutions](resolution-loses-response.md), before its release. After a spike of 2 s on a link of 500 Mbit/s, every call with a response of 4 MB
ended `unknown` for 9 to 12 s, at 83% load. Under sustained overload the goodput was zero.

**Cause.** Responses are pulled by age, so those whose deadlines had passed went first, and made each new one late too. The server does not count expired transfers in its backlog.

**Fix.** A response that only a resolution still needs has the lowest rank. Every eighth batch still serves the oldest, so it does not starve.

| Virtual time, 12 seeds; the link carries 14 per second | Before, seed 1 | After |
|---|---|---|
| 10 calls/s, from 2 s after a spike | 0 | 7.5 to 12.3 |
| 60 calls/s | 0.25 | 10.8 to 12 |

**Failed attempt.** Shedding old calls after a timeout in a pull left the goodput below 1 per second.

**Cost.** On a saturated link, such a resolution takes about eight times as long.

**Tests.** `LargeMessageOverload.RetryingSessionRecoversAfterASpike` and `RetryingSessionKeepsTheLinkUseful`.
