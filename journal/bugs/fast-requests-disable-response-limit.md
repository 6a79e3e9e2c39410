# Fast requests lifted the limit of large responses, and failed with them

**Found by** a model tester, on a 1 Gbit/s link without faults. Eight clients asked for 2.7 times the capacity in responses of 1 MB, and sent requests of 80 KB with
`Priority::kHigh` on the same connections. The responses' goodput fell from 105/s to about 5/s. With normal priority, 40% of the requests failed instead.

**Cause.** The server limits each direction separately, but two states covered both. Each fast request cleared the flag that marks its connection as slow, so the
server admitted more responses, and it ended the client's `TransferBackoff`, which released the waiting calls at that very moment. Conversely, refusals of
responses made the client fail its waiting requests.

**Fix.** Both states are kept per direction. The shedding of calls whose responses time out, which was added just before, had ended the collapse in the tester's script,
but 42% of the requests then failed. Now none does, and about 830 responses arrive in 8 s, as with the requests on another connection.

**Attempts.** The server's half alone left 39% of the requests failing. The client's half alone kept little over half of the goodput in simulation. Fast responses of another
method do not lift the limit in simulation, at either priority, so the states are not kept per priority.

**The server's half was undone.** Another model tester sent requests of 200 KB with responses of 1 MB through one queue for both directions: 272 to 406 calls succeeded, against 563 to 692 in
the release. Letting either flag limit the requests gave 217 to 405. So the server went back to one flag.

**The second fix of the server** keeps that flag, and adds one that only responses set and clear. It applies to calls without a long request, so the calls of that
tester are admitted as before. On 20 seeds, 23 to 25 responses per second arrive instead of 15 to 20, of 27 that fit.
Through one queue for both directions on real sockets, 514 to 548 calls succeed, against 504 to 554 before.

**Test.** `FastRequests.AreIndependentOfAnOverloadOfResponses`.

**Cost.** 32 bytes per client connection.
