# Prometheus alert rules for crpc. docs/deployment.md says how to use them.
groups:
  - name: crpc-shards
    rules:
      - alert: CrpcShardHasNoPrimary
        expr: max by (job, shard) (crpc_replica_is_primary) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: Shard {{ $labels.shard }} of {{ $labels.job }} refuses calls. `crpc cluster status` gives the reason.
      # A replica that is down exports no series, so only `up` shows it.
      - alert: CrpcShardUnreachable
        expr: max by (job, shard) (up and on (job, instance) last_over_time(crpc_replica_epoch[1d])) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: No replica of shard {{ $labels.shard }} of {{ $labels.job }} answers a scrape.
      - alert: CrpcShardLacksAReplica
        expr: max by (job, shard) (crpc_replica_is_healthy) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Shard {{ $labels.shard }} of {{ $labels.job }} has fewer than three current members, so another failure can stop it.
      - alert: CrpcFrequentTakeovers
        expr: changes(max by (job, shard) (crpc_replica_epoch)[10m:15s]) > 5
        labels: {severity: warning}
        annotations:
          summary: Shard {{ $labels.shard }} of {{ $labels.job }} keeps changing its primary. Check its network, disks and CPU limits.
      - alert: CrpcStoreUnusable
        expr: crpc_replica_has_store_error == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot take over, because etcd is unreachable or lacks its current record."
      - alert: CrpcShardRolledBack
        expr: max by (job, shard) (crpc_replica_has_reported_loss) == 1
        labels: {severity: critical}
        annotations:
          summary: A client has seen commits that shard {{ $labels.shard }} of {{ $labels.job }} has lost. It gets no answer until `crpc shard recover` accepts that.
  - name: crpc-calls
    rules:
      - alert: CrpcUnknownOutcomes
        expr: increase(crpc_calls_unknown_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: Calls of {{ $labels.instance }} ended with an unknown outcome, and need a resolution or a reconciliation.
      - alert: CrpcServerRefusesCalls
        expr: rate(crpc_calls_refused_total[2m]) > 0.01 * rate(crpc_handlers_run_total[2m])
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses over 1% of its calls."
      - alert: CrpcThreadStuck
        expr: crpc_stuck_threads > 0 or crpc_replica_is_log_thread_stuck == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: A handler or an operation blocks a thread of {{ $labels.instance }}. Its log or /healthz names the thread.
      - alert: CrpcThreadSaturated
        expr: rate(crpc_thread_loop_busy_seconds_total[2m]) > 0.95
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Thread {{ $labels.thread }} of {{ $labels.instance }} has no spare time.
