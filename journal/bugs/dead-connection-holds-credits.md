# After a failover, no large call succeeded for 30 s

**Found by** a model tester, on real processes.

**Symptom.** A server was killed during transfers of 4 MiB. Small calls of the session succeeded on the standby, but no transfer did until `give_up_timeout`.

**Cause.** The ranges in flight to the dead server held all shared credits, so a new transfer moved one fragment per round trip. The superseded connection ended early
only if a call waited for a slot.

**Fix.** A session records when a push or pull last stopped for lack of a shared credit. If that is after the 1.5 s of silence, or the 40 ms after `set_addresses`, a
superseded connection that holds shared credits of the session ends at its next probe. The recorded time also covers a transfer that times out between two probes.

**Cost.** Transfers to a paused server end as `session_reset` sooner if the session has transfers elsewhere. One comparison per transfer and batch.

**Tests.** `CreditsReturnAfterAFailover` and `CreditsReturnAfterSetAddresses` in `tests/path/held_resources_test.cc`.
