# Journal

One file per design decision: the problem, every option that was tried with its measurements, and the wrong guesses. Each
bug has a file in [bugs/](bugs/README.md). An entry describes the code of its time; [docs/](../README.md#documentation) describes the current product.

Entries from before [protocol 2](protocol-2.md) use older terms: a *train* is a GSO batch, an *echo* of a packet is its ack,
a *life* is an incarnation, and the *hint* is the batch delay.

| Subject | Entries |
|---|---|
| Protocol | [The handshake of protocol 3](handshake.md), [protocol 2](protocol-2.md), [the first core design](core-design.md), [held calls](held-calls.md), [datagrams per call](datagrams-per-call.md), [large messages](large-messages.md), [packet protection](packet-protection.md), [agreement on a shard's log](agreement-protocol.md), [the election timeout](adaptive-election-timeout.md), [choosing the primary](choosing-the-primary.md), [sharded sessions](sharded-sessions.md) |
| Loss recovery and batching | [Tail recovery](tail-recovery.md), [copies and parity for fan-outs](fan-out-redundancy.md), [probe storms](probe-storms.md), [the batch delay](pacing-policy.md), [its limit](batch-delay-limit.md) |
| Congestion and overload | [Ranked goals](ranked-control.md), [ablation](control-ablation.md), [pacing transfers](transfer-pacing.md), [their minimum share](transfer-time-share.md), [queues and longer paths](path-changes.md), [late outcomes](late-outcomes.md), [an incast of responses](incast-of-responses.md), [rate against latency](isolation-tuning.md), [isolation by cause](isolation-by-cause.md), [the pull limit](pull-limit.md), [one monitor for every queue](queue-monitor.md), [the deferred backlog](deferred-backlog.md), [short timeouts](short-timeouts.md), [grants for transfers](transfer-grants.md), [goodput under overload](overload-goodput.md), [the queue budget](queue-budget.md), [incast and deep buffers](incast-and-buffers.md), [the earlier controller](congestion-control.md), [overload](overload-model.md), [unread responses](expired-responses.md), [the memory rule](memory-rule.md), [the size of a response](response-size.md), [turns on the workers](worker-turns.md), [collapses after a stall](overload-collapses.md), [the earlier admission control](admission-control.md), [separate machines](fleet.md), [their figures with protocol 2](fleet-figures-of-protocol-2.md), [where the time goes on a fleet](where-the-time-goes.md), [a fleet with default options](fleet-with-default-options.md) |
| Network paths | [One port for all threads](one-port.md), [path MTU discovery](path-mtu.md), [addresses that change](routes.md), [the right server](server-identity.md), [required service names](required-names.md), [redirects and retry budgets](redirects.md), [failing servers](failing-peers.md), [one probe backoff](probe-backoff.md), [late answers](late-answers.md), [balancing](balancing.md) |
| Sockets | [System calls and socket options](socket-api.md), [kernel errors and limits](udp-transport.md), [gateways, sandboxes, the MTU cache and DSCP](production-networks.md) |
| Threads and CPU time | [Passing calls between threads](client-runtime.md), [an overloaded client thread](client-overload.md), [a saturated client core](client-costs.md), [page faults at a load step](cold-start.md), [the memory of a backlog](backlog-memory.md), [failing it just in time](backlog-expiry.md), [what a queued call costs](queued-call-costs.md), [one client on several server threads](parallel-connections.md), [stubs, coroutines and default slots](idiomatic-calls.md), [refilling slots before callbacks](slot-refill.md), [slots for slow commits](commit-slots.md), [idle spinning](idle-spinning.md), [server costs](server-costs.md), [server scaling](server-scaling.md), [the thread pool](thread-pool.md), [one kernel socket per thread](one-kernel-socket.md), [regressions against the release](server-regressions.md) |
| API | [Making misuse fail](api-safety.md), [misleading outcomes and callbacks](silent-misuse.md), [an empty callback that appeared set](bugs/empty-resolution-callback.md), [message padding](message-padding.md), [64-bit method ids](method-ids.md), [security events](security-events.md), [the call layer](call-layer.md), [attachments](attachments.md), [retries without copies](retries-without-copies.md), [ordered streams](ordered-streams.md), [C and Python bindings](bindings.md), [the Go client](go-client.md) |
| Stores and disks | [The configuration stores](configuration-stores.md), [the format of a data directory](disk-format.md), [noticing restored backups](restored-backups.md), [a client as a witness](client-witness.md) |
| Replicated shards | [Outcomes across a takeover](completion-records.md), [the data path](replicated-data-path.md), [fair admission](fair-admission.md), [where a call's time goes](where-a-calls-time-goes.md), [whole requests as commands](large-commands.md), [takeovers and rebuilds at peak](takeover-at-peak.md), [the failure of a zone](zone-failure.md), [the same with 400 simulated shards](zone-in-virtual-time.md), [takeovers with many connections](many-connections.md), [a takeover without key exchanges](resumption.md), [the phases of such a takeover](takeover-phases.md), [a client's own requests](client-control-traffic.md), [an hour at load](soak.md), [failures of real machines](failures-of-machines.md) |
| Ledger and examples | [Replication](replication.md), [the load generator](load-generator.md), [the ledger on replicated shards](ledger-on-replicated-shards.md), [the payments example](payments-example.md), [payments on replicated shards](payments-on-replicated-shards.md) |
| Measurement | [Attributing latency](diagnosis.md), [slow calls and tracing](tracing.md), [baseline](baseline.md), [benchmark method](benchmark-method.md), [Redis, etcd and the loss of a zone](replicated-peers.md), [scoring control](control-scoring.md), [figures of protocol 1](protocol-1-figures.md), [earlier figures of protocol 2](earlier-figures.md), [the published figures](final-figures.md), [the cost of the bug fixes](cost-of-fixes.md), [the cost of the fixes of restores and recoveries](cost-of-safety-fixes.md), [the cost of the changes to probes, slots and elections](cost-of-control-changes.md), [figures of protocol 3](figures-of-protocol-3.md), [figures after the changes to control](figures-of-control.md), [figures after the speed work](figures-of-speed.md), [the targets at the frozen commit](figures-of-the-frozen-commit.md), [the size of the core](size-of-the-core.md) |
| Verification | [Simulation](simulation.md), [its speed](simulator-speed.md), [simulating the agreement protocol](agreement-simulation.md) and [a shard at its limits](simulating-limits.md), [fault checks on real processes](fault-checks.md), [promise audits](promise-audit.md), [an outside check of replicated shards](replication-check.md), [of restores, failing servers and overloaded links](outside-check-of-failures.md), [after the speed work](outside-check-after-speed-work.md), [the independent check of the last commit](independent-check.md), [fresh seeds and a fresh clone](fresh-seeds.md), [one harness for all promises](chaos-harness.md), [review of protocol 2](protocol-2-review.md), [review of protocol 3](protocol-3-review.md), [review of the API](api-review.md), [review of the thread pool, routing and streams](pool-review.md), [review of control](control-review.md), [checks that had become weaker](restored-checks.md), [a trial as a new user](new-user-trial.md), [the docs as a manual](manual.md) |
