# One estimate of a response's size, and a memory rule without one

**Problem.** Eight known issues had one cause. The server kept a decaying maximum per method for all clients, and each connection kept the latest size of one method, with a mask of
"mixed" methods. Both described more than they knew: one caller's large response refused, held or slowed the small calls of another. [The memory rule](memory-rule.md) refused on the same guess.

**Decision.** The caller owns the estimate, and memory uses none.

- A session expects the latest response of a method again, and its PUSH states the size. Only the admission to an overloaded link reads it.
- `MemoryAccount` counts stored bytes by client and by method. A call of an unknown size is refused only while the limit or its client's share is exceeded and its method has unread responses.
- HELLO names the client, so the share covers all its connections, and the requests of its deferred calls.

| Change | Tests that it made pass |
|---|---|
| The estimate per session | `OverloadOfLongResponsesFailsNoSmallCallOfTheirMethod`, `OneEarlierSmallResponseKeepsTheGoodputOfShortResponses` |
| The backoff of responses applies to calls that expect one, instead of to requests of up to 2,000 bytes | `RefusedResponsesDelayNoRequestOfTwoDatagrams` |
| No estimate in the memory rule | `SmallCallsSucceedWhileAPausedClientHoldsMemory` |
| An excess counts only against its client | `UndeclaredResponsesLeaveRoomForOthers` |
| The client's id | `ClientWithSeveralConnectionsHoldsHalfOfTheLimitAtMost` |
| Deferred large requests are limited to 16 MiB, with their expected responses, instead of 16 slots | `DeferredLargeRequestsBlockNoLargeRequestOfTheirMethod`, `BurstOfDeferredLargeRequestsRunsConcurrently` |

They were built together; the attribution is by reading.

## How a call states the size

48 overloads of an inline handler of 1 ms, in virtual time: 1 to 300 clients, responses of 60 to 300 KB, 1,600 or 4,000 calls/s, timeouts of 0.1 or 1 s. The capacity is 1,000 calls/s. One seed.

| A call that expects over 66 KiB | Mean goodput | 40 clients, 70 KB, 1,600/s, 0.1 s |
|---|---|---|
| Before: a run entry, and the server's estimate | 839 | 974 |
| A transfer | 734 | 664 |
| A transfer with an allowance of 66 KiB | 660 | 262 |
| **One PUSH among the small calls** | **868** | **1,008** |

The first guess was the transfer, which needs no code. But only the flow of small calls has the server window and the retry times, which keep the server's queue short enough for the pulls.
Responses of 60 KB are still requested as transfers, for their allowance, and reach only 440 to 700 calls/s with 4 or 40 clients.

## What failed or was not built

| Option | Result |
|---|---|
| A memory refusal does not make its connection count as late on the link | `ClientsThatFoundNoMemoryDoNotRepeatTheOverload` fell from about 13 to 11 calls/s. Restored |
| After a refusal, a session without an estimate expects one fragment | That is below what the link's admission tracks: 10 to 12 calls/s instead of 15. It now expects a long response |
| A client id of eight bytes | The HELLO outgrows its padding by five bytes. A collision only joins two shares, so three bytes suffice |
| Reserving the stated size | Not built. One response of 4 MB would limit a session to 64 long polls on an idle server |
| Counting each client with at most half of the limit | Not built. One admitted request can exceed half, so requests alone would exceed the limit. The threshold is half of the limit plus half of `max_message_bytes` |

## Costs

- An inline method can exceed the limit by one response, where the estimate had refused its call. A paused client's excess no longer stops the others, so the bound grows by that excess.
- Two paused clients that together exceed the limit still stop the small calls of their method. Nothing tells those from large ones before the handler runs.
- A new session has no estimate. Its first response of up to 66 KiB takes one more round trip, and its first calls are not refused for the link.
- The first burst of short requests for long responses now reaches the server whole, as one of small requests does. If its responses exceed the limit, workers refuse the rest.
- Each large message takes the account's mutex twice.
