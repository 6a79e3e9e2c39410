# A failed allocation aborted the server or the client

**Found by** a model tester, with `RLIMIT_AS`. A server with twice its memory limit as address space aborted on requests of 4,200,000 B. A client with
60 MiB of headroom aborted on 8 responses of 5 MB, and on a backlog of 4,300 small calls.

**Causes.**

- Nothing on an endpoint thread caught `std::bad_alloc`.
- A buffer's size class spans a factor of 4, and only written pages counted as idle, so 512 MiB of requests could map 2 GiB.
- A submission took the callback, or a record of the call window, before its last allocation.

**Fix.** Every allocation that grows with a message or with the client's backlog now has an outcome.

| Allocation | On failure |
|---|---|
| A buffer's size class | The exact size is tried, and then again after the cache is freed. The tails of all blocks count against the 256 MiB of idle bytes. |
| A large request, in the server | Refusal 12: `server_overloaded`, `not_executed`. Earlier clients report an unknown reason as `unavailable`. |
| The copy of a response, inline or deferred | `response_too_large`, `executed` |
| A large response, in the client | It waits in the server, as for `max_response_memory_bytes`. |
| A submission's record, request, metadata or extras | `resource_exhausted`, `not_executed`; nothing has changed. |
| A region of slabs | New calls are refused, and calls in progress use the heap. Letting the backlog use the heap would have left nothing for them. |

With only that, a ledger under limits from 270 to 600 MiB still aborted in 2 of the 5 runs in which it could start: its buffers took the last free page, and the next
small allocation failed. New buffers therefore leave 16 MiB free, which a trial mapping checks once per 4 MiB.

**Still open.** The small allocations of a call in progress, such as a retained answer or the growth of a container, have no outcome. If one fails, the
process aborts, which reports no false execution. Giving each of them an outcome needs a rollback in most of the protocol's state changes. A reserve
that a `new_handler` releases would cover them together, but that handler belongs to the application, and another thread can take the released memory first.

**Cost.** Above 256 MiB of cached blocks and tails, further large buffers are not recycled.

**Tests.** `AllocationFailureTest`, `AddressSpaceTest`, `LargeBlockPoolTest.AllocatesAtMostTheIdleLimitBeyondWhatIsUsed` and `AllocatesTheExactSizeIfTheClassDoesNotFit`.
`KnownIssueOfAllocation.ServerSurvivesAFailedSmallAllocation` shows the rest.
