# A call ran twice when an upgrade made its method replicated

**Found by** a model tester, with the script `migrated-method-runs-twice`.

**Symptom.** At the handover from the old release, 4 to 30 calls were applied twice.

**Cause.** The new primary looked the method up in its own registry, and took the lack of a record for proof that the call had not run.

**Fix.** The response to an opening lists that primary's replicated methods, and the client repeats only their calls. A digest of the list would make all calls
`unknown` at every upgrade. The list is cut to the client's `max_message_bytes`. It needs this release in both the client and the old primary.

**Cost.** 8 bytes per method and connection.

**Tests.** `ACallOfAnOrdinaryMethodIsNotRepeatedWhereTheMethodIsReplicated`.
