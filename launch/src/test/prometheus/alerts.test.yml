# For `promtool test rules`. Each case lists every alert that fires in it.
rule_files: [../../../../deploy/alerts.yml]
evaluation_interval: 30s
tests:
  - name: a healthy cluster, with a passing problem and callers' own mistakes
    interval: 1m
    input_series:
      - {series: 'meander_cluster_reachable{instance="a"}', values: 1x10}
      - {series: 'meander_cluster_serving{instance="a"}', values: 1x10}
      - {series: 'meander_cluster_problems{instance="a"}', values: 0x7 1 1 0}
      - {series: 'meander_gateway_request_seconds_count{outcome="not_found"}', values: 0+100x10}
      - {series: 'meander_gateway_request_seconds_count{outcome="grant_limit"}', values: 0+100x10}
      - {series: 'meander_server_refusals_total{call="query",cause="misrouted"}', values: 0+900x10}
      - {series: 'meander_server_refusals_total{call="query",cause="overloaded"}', values: 0x5 9000x5}
      - {series: meander_server_loop_delay_seconds_sum, values: 0+1x10}
      - {series: meander_server_sync_seconds_sum, values: 0+30x10}
      - {series: meander_server_sync_seconds_count, values: 0+6000x10}
      - {series: meander_server_sync_pending_seconds, values: 0.004x10}
      - {series: meander_server_disk_free_bytes, values: 20x10}
      - {series: meander_server_disk_size_bytes, values: 100x10}
      - {series: meander_server_disk_full, values: 0x10}
      - {series: meander_server_bad_blocks_total, values: 0x10}
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: []
  - name: all servers are stopped
    interval: 1m
    input_series:
      - {series: 'meander_cluster_reachable{instance="a"}', values: 1 0x10}
      - {series: 'meander_cluster_serving{instance="a"}', values: 1 0x10}
      - {series: 'meander_cluster_problems{instance="a"}', values: 0 1x10}
      - {series: 'up{job="meander-server",instance="s"}', values: 1 0x10}
      - {series: 'meander_gateway_request_seconds_count{outcome="unavailable"}', values: 0+100x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="MeanderUnreachable"}', value: 1}
          - {labels: '{alertname="MeanderNotServing"}', value: 1}
          - {labels: '{alertname="MeanderHasProblems"}', value: 1}
          - {labels: '{alertname="MeanderProcessDown"}', value: 1}
          - {labels: '{alertname="MeanderCallsFailing"}', value: 1}
  - name: the gateways are stopped too
    interval: 1m
    input_series:
      - {series: 'meander_cluster_reachable{instance="a"}', values: 1 stale}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples: [{labels: '{alertname="MeanderUnmonitored"}', value: 1}]
  - name: one gateway is cut off, and one server has the wrong credentials
    interval: 1m
    input_series:
      - {series: 'meander_cluster_reachable{instance="a"}', values: 1x10}
      - {series: 'meander_cluster_reachable{instance="b"}', values: 0x10}
      - {series: 'meander_cluster_serving{instance="a"}', values: 1x10}
      - {series: 'meander_cluster_serving{instance="b"}', values: 0x10}
      - {series: 'meander_server_ready{instance="s"}', values: 0x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="MeanderGatewayCutOff"}', value: 1}
          - {labels: '{alertname="MeanderServerNotReady"}', value: 1}
  - name: one gateway is cut off, under the Prometheus Operator
    interval: 1m
    input_series:
      - {series: 'meander_cluster_reachable{instance="a",pod="a"}', values: 1x10}
      - {series: 'meander_cluster_reachable{instance="b",pod="b"}', values: 0x10}
      - {series: 'meander_cluster_serving{instance="a",pod="a"}', values: 1x10}
      - {series: 'meander_cluster_serving{instance="b",pod="b"}', values: 0x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 9m
        exp_samples: [{labels: '{alertname="MeanderGatewayCutOff"}', value: 1}]
  - name: a slow machine that sheds its queries
    interval: 30s
    input_series:
      - {series: 'meander_cluster_reachable{instance="a"}', values: 1x20}
      - {series: 'meander_server_loop_delay_seconds_sum{instance="s"}', values: 0+10x20}
      - {series: 'meander_server_refusals_total{instance="s",call="query",cause="overloaded"}', values: 0+900x20}
      - {series: 'meander_server_refusals_total{instance="s",call="query",cause="grant_limit"}', values: 0+900x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="MeanderServerSlow"}', value: 1}
          - {labels: '{alertname="MeanderServerRefusing"}', value: 1}
  - name: one disk each that is slow, stopped, nearly full, full and damaged
    interval: 1m
    input_series:
      - {series: 'meander_cluster_reachable{instance="a"}', values: 1x10}
      - {series: 'meander_server_sync_seconds_sum{instance="slow"}', values: 0+50x10}
      - {series: 'meander_server_sync_seconds_count{instance="slow"}', values: 0+200x10}
      - {series: 'meander_server_sync_seconds_sum{instance="stopped"}', values: 5x10}
      - {series: 'meander_server_sync_seconds_count{instance="stopped"}', values: 1000x10}
      - {series: 'meander_server_sync_pending_seconds{instance="stopped"}', values: 0+60x10}
      - {series: 'meander_server_disk_free_bytes{instance="filling"}', values: 10x10}
      - {series: 'meander_server_disk_size_bytes{instance="filling"}', values: 100x10}
      - {series: 'meander_server_disk_full{instance="full"}', values: 1x10}
      - {series: 'meander_server_bad_blocks_total{instance="damaged"}', values: 0 0 1x8}
    promql_expr_test:
      - expr: *firing
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="MeanderDiskSlow"}', value: 2}
          - {labels: '{alertname="MeanderDiskFilling"}', value: 1}
          - {labels: '{alertname="MeanderDiskFull"}', value: 1}
          - {labels: '{alertname="MeanderDiskDamaged"}', value: 1}
  - name: an upgrade that was left half done
    interval: 4m
    input_series:
      - {series: 'meander_cluster_reachable{instance="a"}', values: 1x400}
      - {series: 'meander_cluster_notices{instance="a"}', values: 1x400}
    promql_expr_test:
      - {expr: *firing, eval_time: 23h, exp_samples: []}
      - {expr: *firing, eval_time: 25h, exp_samples: [{labels: '{alertname="MeanderHasNotices"}', value: 1}]}
  - name: a standby whose mirror has stopped
    interval: 1m
    input_series:
      - {series: 'meander_cluster_reachable{instance="a"}', values: 1x40}
      - {series: 'meander_mirror_lag_seconds{instance="a"}', values: 0+60x40}
    promql_expr_test:
      - {expr: *firing, eval_time: 4m, exp_samples: []}
      - {expr: *firing, eval_time: 8m, exp_samples: [{labels: '{alertname="MeanderStandbyLags"}', value: 1}]}
  - name: an archive that has stopped
    interval: 1m
    input_series:
      - {series: 'meander_cluster_reachable{instance="a"}', values: 1x40}
      - {series: 'meander_reader_lag_seconds{instance="a",reader="archive-1"}', values: 0+60x40}
    promql_expr_test:
      - {expr: *firing, eval_time: 19m, exp_samples: []}
      - {expr: *firing, eval_time: 25m, exp_samples: [{labels: '{alertname="MeanderArchiveLags"}', value: 1}]}
