# A server whose last answers were late is left late, and its return is missed

**Found by** a model tester, with the scripts `late-answers-delay-failover`, `late-answers-suppress-route-search` and `late-answers-keep-restarted-server-down`. All three were regressions of the
[backoff behind late answers](../late-answers.md), and never released.

**How it showed.** A server with an inline handler of 20 ms failed.

- A session moved to its second address after 1.1 s, or 4.3 s with a timeout of 10 s. The release needs 0.38 s.
- A new connection started no route search for 10 s.
- After a restart, calls failed as `unavailable` for another 1.5 s.

**Cause.** Only an answer ended the deferral of probes, HELLOs and searches, and a dead server sends none. A delay of 20 ms thus justified waits of up to 2 s. A slow handler also counted as a queue, although one client's probes cannot overload a server.

**Fix.** The deferral ends with its cause:

- A late answer explains a silence of six times its delay, which is the wait for a datagram and its first probe. After that, a connection probes as usual.
- An ICMP port unreachable deletes the entry.
- So does an ack, if it and its predecessor state fewer than 16 clients.
- A deferred handshake starts the timer of its route search at its first timeout, and omits only the probes.

**Cost.** None was measured. With 1,000 clients at 80% load and a pause of 500 ms, the fifth second after the pause has 665 failed calls, against 655, and the sixth has none in either. These are means of 16 seeds in virtual time.
If the host of a server with many clients fails without ICMP, a failover still takes at least six times the last delay. For 20 ms, a new connection moves after about 0.48 s.

**What failed.**

- Trusting a single ack's client count gave 961 failed calls in that second, and 23 in the next. The first acks after a stall state too few clients, and eight clients that probe freely take a third of that server's spare time.
- The wrong guess was that the limit on the silence had caused this. Spacing the later probes by 16 rounds of the server changed nothing, so it was removed.

**Tests.** `FailureAfterLateAnswersTest.*`, with and without other clients. The virtual network has no ICMP, so no test covers that rule.
