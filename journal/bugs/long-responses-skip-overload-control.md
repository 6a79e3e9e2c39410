# An overloaded inline method with long responses completed no call

**Found by** a model tester. 40 clients offered 1,600 calls/s to a handler of 1 ms, with a timeout of 100 ms. With responses of 70,000 bytes about 900 handlers ran per second, and no call succeeded.

**Causes.** The socket's overload refusal spared every method with long responses, because transfers have their own limiter. That one sees only pulls, and not the handler's time.
A call also passes the socket's queue again with each pull, so it was late although its request was not, and no overload began.

**Fix.** A method is spared only if its handler costs less than the batches of its response. A pull that has waited in a long queue until after its deadline counts as a late call.

In a sweep of 48 such overloads in virtual time (1 to 300 clients, 60 to 400 KB, timeouts of 0.1 and 1 s), the mean goodput rose from 621 to 774 of 1,000 calls/s, and the cases under 100 fell from 12 to none.

**Cost.** Three cases with 40 clients and a timeout of 1 s lost about 30%: 891 to 646, 823 to 525 and 620 to 413 calls/s.

**Failed attempts.** Sparing no method failed `TransferShare.OnConnectionOfOverloadingClient/Pull` on 1 of 12 seeds. Either half of the fix alone left cases under 100 calls/s. Refusing these calls after T/4 instead of T/8 was worse.

**Still open.** Four clients with responses of 60 KB get 192 calls/s, and 36 before. Responses of 400 KB from many clients keep a quarter to three quarters. The cause was not traced.

**Tests.** `HandlerOverload.LongResponsesKeepTheGoodput`, and `KnownIssue.FewClientsWithLargeResponsesKeepTheGoodputOfSlowHandlers`.

**Partly undone.** Counting late pulls [got other clients refused](late-pull-refuses-other-clients.md), so only the first half of the fix remains, and the figures above no longer hold.
At 4,000 calls/s the goodput is kept. At 1,600 it is 464: `KnownIssue.LongResponsesKeepTheGoodputInAModerateOverload`.

**Fixed** later: [the handlers counted as work of the transfers](../overload-goodput.md).
