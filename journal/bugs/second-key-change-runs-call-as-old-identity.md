# After two key changes, a retransmitted call ran with the identity from before both

**Found by** a model tester (`second-key-change-runs-call-as-old-identity`).

**Symptom.** A client changed its keys twice while both offers were lost. A call submitted after the first change ran as the old identity, in 20 of 20 runs.

**Cause.** Each offer inverted the parity bit, so the second restored the parity that the server still had. The server then accepted packets without having seen either offer. First transmissions
waited for the answer, but retransmissions did not.

**Fix.** The parity is inverted only if the server has answered an offer with the current one. A retransmission thus runs under the first or the second offer, which are both newer than the call.
Holding back every kind of retransmission and copy would have needed a check on each path.

**Cost.** None. The wire and the server are unchanged.

**Test.** `IdentityChangeTest.RetransmissionAfterTwoLostOffersHasTheNewIdentity`. Its first version passed without the fix, because its size filter let an offer of one key through.
