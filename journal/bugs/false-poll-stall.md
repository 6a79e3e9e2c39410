# One long call reset a busy connection

**Found by** a model tester, on real processes.

**Symptom.** With jitter or loss, a busy connection that had one deferred call was reset after `give_up_timeout`: "a call made no progress". Every call in flight
and its resolution stayed unknown, although both sides were healthy.

**Cause.** A POLL counted as failed if the server's packet numbers had any gap during its round trip. A busy connection has one in every round trip. For the same
reason no POLL confirmed that a cancelled handler still ran, so such a connection never detected a hung handler.

**Fix.** Failing POLLs end no connection. After an eighth of `give_up_timeout` of them the client queries each pending call, and the loss of that query's own answer
is exact evidence. A PENDING counts as progress of its call. For hung handlers, eight acknowledged POLLs count as a confirmation despite gaps.

**Cost.** On such a connection, one query per pending call every 3.75 s by default. An outcome that can never be delivered ends its connection an eighth later.

**Tests.** `ReorderingOnABusyConnectionIsNoStall` and `HungHandlerIsDetectedDespiteReordering` in `tests/core/long_call_test.cc`.
`UndeliverableOutcomeEndsTheConnection` keeps the case that the rule exists for.
