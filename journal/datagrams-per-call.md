# Datagrams per call

**Problem.** A shard with 770 calls/s from 592 connections sent and received 14.9 datagrams per call, where the call and one exchange with one backup need 6.
Of those, 9.8 were between replicas: each entry and each barrier went to both backups, and heartbeats left in datagrams of their own.

**Decision.** An entry or a barrier goes to one backup at once, and to the other with its next message, or when the first is late.
In virtual time, that halves the datagrams between replicas.
