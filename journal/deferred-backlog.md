# The backlog of deferred calls

The server cannot see an application's queue. It sees the number of deferred calls and the latency of their answers. Two known issues came from reading too little, and too much, into those.

## A queue that grows fast

At eight times the capacity, the first refusal needed a late answer and half a timeout more. By then the queue held ten timeouts of work, and no call succeeded until it had drained.

| Evidence for refusing before an answer is late | Verdict |
|---|---|
| Little's law alone: the backlog over the throughput | Rejected on paper. After a load step of calls that run concurrently for 0.7 timeouts, the throughput lags by that time, and the prediction is several timeouts |
| The latency per call that was ahead at admission | The same, and it needs state per call |
| **Little's law, while the latency grows by half of the elapsed time in three consecutive samples** | Chosen. Concurrent calls keep their latency, and a step in the latency raises it in one sample |

The latency is the age of the newest call that has been answered, so a few slow calls do not count. Only calls that are predicted to be late are refused. Each counts as a late call, so the ordinary limit follows.

`crpc-simulate-control deferred`, seeds 5001 to 5030: 23 of 24 overloads keep 80% of the goodput instead of 21, and the worst keeps 74% instead of 5%.
That worst case is a queue that grows slowly, at 1.13 times the capacity. It still serves late calls for about two timeouts at the onset.

## Slow calls that are no queue

One client's calls took 1.2 s of their 1 s, and another's bursts of 20 ms calls were refused on one seed in five.

| Option | Verdict |
|---|---|
| Ignore a late call that a later one has overtaken | Rejected on paper: a few fast answers would disable the limit of a real queue |
| A flag per connection | [Failed before](bugs/late-client-refuses-others.md): with 4,000 connections each needs a slow answer first |
| **The method keeps the set of connections with slow answers. Beyond eight, it contains all** | Chosen. A shared queue fills the set with nine answers. No call is refused on 30 seeds |

More than eight clients with slow calls still limit the others of that method.

## Calls that need over half of their timeout

After one incident, 10,000 concurrent calls/s of 60 ms with a timeout of 100 ms stayed limited to about 7,500. Their backlog of 600 exceeds half a timeout of work without any queue.
A rule was meant to end such an overload once the throughput had fallen to 60% of its peak. Switching it off changed no figure: the calls were admitted in pulses, and the measured throughput stayed high.

That rule is deleted. The limit is now at least 1.25 times the shortest latency since the latest late answer, and the same load gets over 9,500 on six seeds. A real queue then holds up to
five eighths of a timeout instead of half. The family `deferred` meets all targets on seeds 9001 to 9090, before and after.

## Cancellations kept a link's queue full

After a spike of withheld responses behind a queue as long as the timeout, calls kept failing for over 200 ms on 9 of 80 seeds.
A trace showed 200 response datagrams for 130 handlers. Each call that timed out sent a CANCEL, and the server answered it with a second copy of a response that was still in the queue.

The CANCEL of a timeout now waits until the packets in flight are acknowledged or lost. It would only have followed its request, and is usually not needed then.
On 80 seeds, three fail one call each; the worst had failed 136. An explicit cancellation still leaves at once.
