# Random loss of scattered outcomes counts as congestion

Found by a model tester. A regression of 00807c1.

**Symptom.** One client makes 30 deferred calls of 32 B per millisecond, whose handlers take 1 to 21 ms, on an idle path of 1 ms. At 4% random loss its window
stays at 700 bytes, and 34 to 39% of the calls succeed. All succeed with inline handlers, and before that commit. Some runs at 1 and 2% fail calls too.

**Cause.** `record_lost_outcomes` adds each missing reply to the loss rate, but no reply that arrives. The only delivered samples are one per request datagram,
or per datagram of its predicted bytes. If one request datagram draws N replies, a loss rate p reads as about Np / (1 + Np), which exceeds `kMaxRandomLossRate`.
A small window fills the request datagrams, which raises N.

**Test.** `RandomLossOfScatteredOutcomesIsNoCongestion`.

**Fix.** That commit is undone.
