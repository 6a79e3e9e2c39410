# A call on an inspection connection ended unknown after a complete drain

**Found by** a model, by reading, and then shown in virtual time. A client called the statistics method of a draining server, and an ordinary method at the same time. If `stop` came between
the transmission of the ordinary call and its refusal, that call ended `unknown`, although `drain` had returned true. No handler ran.

**Cause.** A draining server accepts a connection for inspection and does not wait for it, but the client sent any queued call on it.

**Fix.** Until an ack without the retire flag arrives, such a connection carries one inspection call and no other. Any other call retires it, and is refused in the next handshake.

**Cost.** One branch per submitted call. During a drain, each inspection call makes a handshake. Clients of earlier releases behave as before.

**Tests.** `DrainTest.StopLeavesNoUnknownOutcomeOnAConnectionThatInspectsTheServer`; `ConcurrentStatisticsCallsAreServedBeforeAnOrdinaryCallIsRefused` guards the inspection.
