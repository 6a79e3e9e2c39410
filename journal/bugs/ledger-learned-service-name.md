# Ledger: a backup that ran once with a service name disabled its primary

**Found by** a model tester.

**How it showed.** The backup of a pair without `--service` restarted with it, could not join, and restarted without it. Both replicas reported
`ready`, and the primary refused every call.

**Cause.** A session without a service name keeps the first one that its server states. The polls use a new session each, but the commits and the
snapshot used one session for the life of the process.

**Fix.** The commit session is replaced after `wrong_service`, and each snapshot chunk has its own. Records name both processes, so they still reach
only the accepted peer.

**Cost.** None. A pair that holds a ledger still cannot change its service name, because a named replica copies from no other service.

**Test.** `SimulatedReplication.PairRecoversAfterAReplicaRanWithAServiceName`.
