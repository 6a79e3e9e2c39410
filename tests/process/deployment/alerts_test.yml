# Input for `promtool test rules`. Each case lists the alerts that fire.
rule_files: [../../../deploy/alerts.yml]
evaluation_interval: 15s
tests:
  - name: every replica of shard 0 is down, one of shard 1, and a target of another program
    interval: 15s
    input_series:
      - {series: 'up{job="bank",shard="0",instance="a"}', values: 1 1 0x40}
      - {series: 'crpc_replica_epoch{job="bank",shard="0",instance="a"}', values: 1 1 stale}
      - {series: 'up{job="bank",shard="1",instance="b"}', values: 1 1 0x40}
      - {series: 'crpc_replica_epoch{job="bank",shard="1",instance="b"}', values: 1 1 stale}
      - {series: 'up{job="bank",shard="1",instance="c"}', values: 1x42}
      - {series: 'crpc_replica_epoch{job="bank",shard="1",instance="c"}', values: 1x42}
      - {series: 'up{job="other",shard="2",instance="d"}', values: 0x42}
    promql_expr_test:
      - expr: count by (alertname, shard) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="CrpcShardUnreachable",shard="0"}', value: 1}]
  - name: the store answers every request, but has lost the record
    interval: 15s
    input_series:
      - {series: 'crpc_replica_has_store_error{job="bank",shard="0",instance="a"}', values: 0 1x40}
      - {series: 'crpc_replica_store_errors_total{job="bank",shard="0",instance="a"}', values: 0x41}
    promql_expr_test:
      - expr: count by (alertname, shard) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="CrpcStoreUnusable",shard="0"}', value: 1}]
  - name: a client has found a rollback of shard 0
    interval: 15s
    input_series:
      - {series: 'crpc_replica_has_reported_loss{job="bank",shard="0",instance="a"}', values: 0x38 1x2}
      - {series: 'crpc_replica_has_reported_loss{job="bank",shard="1",instance="b"}', values: 0x41}
    promql_expr_test:
      - expr: count by (alertname, shard) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="CrpcShardRolledBack",shard="0"}', value: 1}]
  - name: shard 0 keeps changing its primary, a new replica joins shard 1, and shard 2 is recovered
    interval: 15s
    input_series:
      - {series: 'crpc_replica_epoch{job="bank",shard="0",instance="a"}', values: 1+1x40}
      - {series: 'crpc_replica_epoch{job="bank",shard="1",instance="b"}', values: 50x40}
      - {series: 'crpc_replica_epoch{job="bank",shard="1",instance="c"}', values: 0x20 50x19}
      - {series: 'crpc_replica_epoch{job="bank",shard="2",instance="d"}', values: 7x20 1007x19}
    promql_expr_test:
      - expr: count by (alertname, shard) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="CrpcFrequentTakeovers",shard="0"}', value: 1}]
