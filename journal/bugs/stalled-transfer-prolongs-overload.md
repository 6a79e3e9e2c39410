# A dead client's transfer kept an idle server refusing all transfers

**Found by** the chaos scenario `overload-faults` with seed 8801, which missed its recovery limit of 5 s once. Reruns passed, and the machine's load was
blamed at first. That was wrong: the kept record shows that one server refused every long transfer of two clients for over 4 s, one attempt per 100 ms,
while it served their small calls at the full rate.

**Cause.** A client had been killed with a 4 MB call outstanding, whose timeout was 10 s. The refusals ended about when that transfer expired. The record does
not hold the server's state, so the rest is inferred, and reproduced in virtual time:

1. The dead transfer's demand counted until its expiry, and exceeded half of the throughput that was measured during the overload.
2. Only progress updates that throughput, and nothing was admitted that could make progress.
3. A sample lasts a sixth of the median timeout. Two megabytes of a transfer without a deadline, such as a stream's chunk, move that median to 12 days, so the
   throughput was then never measured again.

**Fix.** Transfers do not count while none of them has moved for 100 ms. The amount of the current sample counts as soon as it proves a higher throughput. The
limiter takes a timeout as at most one minute.

**Failed attempt.** A limit of 1 s instead of the last two rules, with idleness judged by the reports of 8 KiB. In a sweep of 108 overloads (timeouts of 1, 4
and 15 s, 10 and 100 Mbit/s, 3 to 50 clients, both directions), 39 changed, most for the worse, one from 94% of the link to 16%.

**Cost.** Two of the 108 change. One gains 2 points. The other, 50 clients that push 82 KB each at 10 Mbit/s behind a queue of 200 ms, falls from 80% to 23%; on
eight other seeds it collapses before the fix too (0 to 25%, against 0 to 53%). Each byte range reads one shared variable.

**Tests.** `TransferOfAPausedClientDoesNotProlongAnOverload`, `TransfersWithoutADeadlineDoNotProlongAnOverload`.

With two clusters on 4 cores, a quarter of what the harness asks for, 1 of 8 runs missed the limit in another way: nothing was refused, and one call of up to
4 MB each way took 3.5 s.
