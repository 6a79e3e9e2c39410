# Small calls waited behind the 64 KiB responses of their method

**Found by** a model tester, as a regression of [holding calls behind pulls](short-transfers-of-many-connections.md).

**Symptom.** One session overloaded a link with responses of 64 KiB. Another one called the same method for 256 B. With a timeout of 100 ms, 12 to 19% of its calls failed, and the p99 of the rest was 55 to 65 ms. 5f3382d failed none.

**Cause.** A method's latest response predicts its next one. The held calls were those that would have corrected the prediction, so it stayed.

**Fix.** Once a method has had a small response after a short transfer, its connection no longer holds its calls. The script now has no failure in 18,046 small calls, and a p99 of 1.4 to 3.5 ms on a busy machine.

**Cost.** Such a method sheds an overload of short responses as poorly as in 5f3382d: about 820 of the script's large calls succeed, instead of 1,070. Its first small calls can still be held.
One small response suffices for the life of the connection, as a model tester showed; `KnownIssue.OneEarlierSmallResponseKeepsTheGoodputOfShortResponses` is an expected failure.

**Test.** `MixedResponses.OverloadOfShortResponsesFailsNoSmallCallOfTheirMethod` (628 failures before).

**Closed** by [one estimate per session, and a memory rule without one](../response-size.md). Its tests are now regular ones.
