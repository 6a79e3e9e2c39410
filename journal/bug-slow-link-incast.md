# An incast on a slow link times calls out

**Found by** a model tester. 300 senders with 8 calls each and a timeout of 100 ms, behind a 64 KB queue at 250 Mbit/s and 1% loss, had 31 to 86
timeouts in 3 s, although all outstanding calls need only 23 ms of the link.

## Causes and fixes

1. **The end of each RTT probe overflowed the queue.** The gaps of 21 ms that began in the probe were cut short, and overlapped the gaps of 14 ms that followed it: twice
   the link's rate for 3 ms. The rest of such a gap now passes at the full rate, and the gap has jitter.
2. **Probes multiplied that overflow.** The PTO had followed the empty queue down, so every sender sent a copy as the queue returned. The first probe now waits for a quarter of the
   ack gap. Drops in 2 s of virtual time fell from about 400 to at most 3.
3. **The start took 0.2 s to reach equal shares.** Senders follow their mean rate, which each smooths over eight datagrams, and 25% were dropped meanwhile. In its first nine lossy
   rounds a sender now takes the share that the server's client count implies, down to a third of the mean. Timeouts in virtual time fell from 40 to 140 to 6 to 26.
   **This rule was removed again,** because it [failed feasible waves](bug-incast-first-wave.md). The figures below include it.

| Real sockets, three alternating runs of the tester's script | Timeouts | Queue drops | Goodput |
|---|---|---|---|
| Before | 34, 49 and 69 | 3.7 to 6.9% | 212 to 218 Mbit/s |
| After | 0, 0 and 1 | 1.1 to 2.4% | 218 to 219 Mbit/s |

On a saturated machine, three runs still had 8, 12 and 72 timeouts, some after the start; two runs without the fix had 38 and 46.

With this and the other fixes of control, `crpc-simulate-control` met its targets in 230 of 240 scenarios on 30 new seeds, against 228 before.

**Cost.** A sender of an incast repairs a tail loss after a quarter of its gap instead of one PTO: about 3.5 ms instead of 1 ms here.

## Failed attempts

- The client count without the limit of a third left no timeout on 27 of 30 seeds. But 50 senders that started beside 1,000 light clients then failed over 1,000 calls, instead of at most 2.
- The lower share at every timeout made the first wave of `RepeatedWavesDoNotSlowDown` late on most seeds. It now needs a gap of over a sixteenth of the timeout.
- Ending the lower share at a flow's first idle moment had no effect on real sockets, where the load generator connects before it starts.
- No copies at all in the probes of an incast ended the drops too, but multiplied the timeouts of the start by up to six.

## Tests

`IncastTransient.EndOfAnRttProbeDoesNotOverflowTheQueue` and `LightClientsDoNotThrottleTheSendersThatStartBesideThem`.

## Still open

Tens of calls time out at the start: `KnownIssue.IncastOnASlowLinkTimesNoCallOut` and `SimultaneousStartOnASlowLinkDropsLittle`. With 1,000 senders, whose calls need 77 ms of their 100, a large part still fails:
a gap may be at most a quarter of the timeout, and equal shares need 47 ms. The 53% goodput of `incast/64k-10g` does not show in virtual time, which reaches 98.6%; it was not examined again.
