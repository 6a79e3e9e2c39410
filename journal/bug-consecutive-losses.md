# Losses fail or delay a few calls on some seeds

**Found by** a model developer's runs of `control_test` on other seeds ([ablation](control-ablation.md)).

- `BurstsOfOtherClientsFailNoCallWithAShortTimeout` loses one call of 3,000 on seeds 7 and 24 of 40. A lost datagram meets two waits of 2 to 4 ms in the
  server, within a timeout of 10 ms.
- `RepeatedWavesDoNotSlowDown` ends a wave late on seeds 22 and 30 of 30. One sender loses several datagrams in a row, and waits for its probe and then for its ack gaps.

**Status.** Open.

**Tests.** `KnownIssue.LossBesideBurstsFailsNoCallWithAShortTimeout` and `KnownIssue.ConsecutiveLossesDoNotDelayTheEndOfAWave`. They use 8% and 6% loss, so that they
do not depend on a rare seed.
