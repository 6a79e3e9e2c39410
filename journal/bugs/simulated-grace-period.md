# The simulator's checker overlooked a clock jump during a key's grace period

**Found by** the simulator, with seed 830750329: nothing explained `authentication_failed` and `not_executed`.

**Cause.** The simulator drops the old key without the documented check of `crpc_key_connections`, so the checker accepts that refusal for a call that outlasts the
grace period. Here the server dropped the key while the client's handshake under the new one was in flight, and its clock then jumped by 25 s. That ended the
grace period within one round trip. A call that was submitted 15 us after the jump was refused, correctly, but did not look 500 ms old.

**Fix.** A call's age includes the server's clock jumps since it dropped the key, until every machine has dropped it. Without such a jump the check is unchanged.
A model tester found this looser than needed, because it did not ask which key the call used. The checker now also requires that the server dropped the key of the call's
connection at least 500 ms earlier, which the original check did not. The excuse was [narrowed again](weakened-fault-checks.md) later.

**Undone.** The checker was right: 5f3382d completes such a call. The excuse is deleted, and the refusal is [an open bug](new-call-uses-old-connection.md).
