# Losses fail or delay a few calls on some seeds

**Found by** a model developer's runs of `control_test` on other seeds ([ablation](../control-ablation.md)). Which seeds fail changes with every change of timing.

## Fixed: a short timeout beside bursts

`BurstsOfOtherClientsFailNoCallWithAShortTimeout` lost one call of 3,000 on seeds 21, 24, 72 and 108 of 200, and earlier on 7.

**Cause.** A batch in the socket cannot overtake. Between two reads the server served the batches with priority, and then the oldest ones for as long: 2 to 3.3 ms with batches of 0.64 ms.
A call that lost a datagram waited that long three times, within a timeout of 10 ms.

**Fix.** While a connection with a short timeout is present, the server reads its socket after 0.5 ms, and resumes the oldest batches' half afterwards. No seed of the 200 fails, and the slowest
of 600,000 calls takes under 6 ms.

**Cost.** One more read per 0.5 ms. During a resumed half, only urgent batches and transfers overtake.

**Test.** `OverloadScenario.LossBesideBurstsFailsNoCallWithAShortTimeout`, at 8% loss.

## Open: the end of a wave

`RepeatedWavesDoNotSlowDown` ends one of its ten waves late on about one seed in 20, by 0.2 to 15 ms. No call fails. Traces show two causes:

- In the first wave, one sender's datagrams are dropped five or six times in a row, and each loss lengthens its ack gap, up to 3 ms.
- In later waves, one sender loses three or four datagrams in a row. With 300 clients its fourth probe follows after about 4 ms, and its fifth after 9 ms. That spacing
  protects a stalled server from [probe storms](../probe-storms.md).

**Attempt.** Counting the wait for a probe's answer toward the ack gap halved the late waves, from 30 to 15 in 600 seeds. It removes neither cause and raises the rate into an
overflowing queue, so it was not kept.

**Second attempt.** More probes at one PTO, before the spacing starts. Late waves of the test's 30:

| Variant | Late waves |
|---|---|
| Unchanged | 4 |
| Two more probes at one PTO | 6 |
| Six more | 4 |
| Six more, and the first probe always copies the requests | 2 |
| No spacing by the client count, and six probes copy them | 2 |

None was kept: none passes, and each gives up protection against probe storms. Traces show a third cause: in the first wave, a client can still be in its handshake, whose HELLOs are 2, 4 and 8 ms apart.

**Bound.** An exchange fails in 12% of the attempts, so among 9,000 senders' waves one needs about six attempts, within 13.6 ms. On ten seeds, 90 of 300 waves are late. With every probe at one PTO and
carrying the requests, 10 are: the first wave of each seed, which includes the handshakes. Passing thus needs no backoff of probes, and probably none of HELLOs, which would bring back the probe storms.

**Third attempt.** [Late answers](../late-answers.md) now end probe storms, so the spacing could start later while the server's answers are prompt. None of these passes:

| Variant | Late waves of 30 |
|---|---|
| Unchanged | 4 |
| Eight probes one PTO apart | 2 |
| Those probes also carry copies | 5 |
| Only the first two carry copies, with the usual spacing | 20 |
| No ack gaps | 11 |
| No ack gaps, and eight probes with copies | 14 |

Copies probably overflow the queue that has dropped their originals. The second row would also send eight probes per client into each stall, before any answer can be late.

**Test.** `KnownIssue.ConsecutiveLossesDoNotDelayTheEndOfAWave`. It uses 6% loss, so that it does not depend on a rare seed.
