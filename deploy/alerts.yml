# Prometheus alert rules. They expect the jobs "meander-gateway" and "meander-server": see docs/operations.md.
# Every gateway reports the same cluster, so the rules on the cluster take the gateways' best view of it.
groups:
  - name: meander
    rules:
      - alert: MeanderUnmonitored
        expr: absent(meander_cluster_reachable)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No gateway can be scraped, so nothing is known of the cluster.
      - alert: MeanderUnreachable
        expr: max without (instance) (meander_cluster_reachable) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No server answers any gateway.
      - alert: MeanderNotServing
        expr: max without (instance) (meander_cluster_serving) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Some ranges do not serve. Run `meander status`.
      - alert: MeanderHasProblems
        expr: min without (instance) (meander_cluster_problems) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The cluster has problems. `meander status` lists them with their remedies.
      - alert: MeanderGatewayCutOff
        expr: meander_cluster_reachable == 0 and ignoring (instance) max without (instance) (meander_cluster_reachable) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The gateway {{ $labels.instance }} cannot reach the cluster, though others can.
      - alert: MeanderProcessDown
        expr: up{job=~"meander-(gateway|server)"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped."
      - alert: MeanderServerNotReady
        expr: meander_server_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs but is not ready. Its /readyz says why."
      - alert: MeanderCallsFailing
        expr: >
          sum without (instance, protocol, call, outcome)
            (rate(meander_gateway_request_seconds_count{outcome=~"unavailable|overloaded|outcome_unknown"}[5m]))
          / sum without (instance, protocol, call, outcome) (rate(meander_gateway_request_seconds_count[5m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Over 1% of the calls to gateways fail through no fault of the caller.
