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
