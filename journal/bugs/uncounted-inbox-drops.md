# A full socket inbox dropped datagrams without a counter

**Found by** a model review.

**Symptom.** Handshakes and datagrams that waited for a blocked socket were lost, and no metric showed it.

**Cause.** `SocketInbox` returned early at its limits.

**Fix.** It counts them, and the socket adds the count to `forwarding_drops` when it next empties its inbox.

**Cost.** One more metric.

**Test.** `SocketInboxTest.CountsEachDatagramThatItDrops`.
