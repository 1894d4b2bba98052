# Prometheus alert rules. They expect the jobs "meander-gateway" and "meander-server": see docs/monitoring.md.
# Every gateway reports the same cluster, so the rules on the cluster take the gateways' best view of it.
# A gateway is told from the others by `instance`, and under the Prometheus Operator also by `pod`.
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
        expr: max without (instance, pod) (meander_cluster_reachable) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No server answers any gateway.
      - alert: MeanderNotServing
        expr: max without (instance, pod) (meander_cluster_serving) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Some ranges do not serve. Run `meander status`.
      - alert: MeanderHasProblems
        expr: min without (instance, pod) (meander_cluster_problems) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The cluster has problems. `meander status` lists them with their remedies.
      - alert: MeanderHasNotices
        # Long enough for a rolling upgrade, or a change of settings, to end.
        expr: min without (instance, pod) (meander_cluster_notices) > 0
        for: 1d
        labels: {severity: info}
        annotations:
          summary: Something in the cluster's setup is odd, such as settings that differ. `meander status` lists it.
      - alert: MeanderArchiveLags
        # Until its first base is whole, an archive's lag is infinite.
        expr: min without (instance, pod) (meander_reader_lag_seconds) > 300
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Recent times cannot be restored from {{ $labels.reader }}. See its log, and `meander readers`.
      - alert: MeanderStandbyLags
        # Until its first copy is whole, a standby's lag is infinite.
        expr: min without (instance, pod) (meander_mirror_lag_seconds) > 30
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A promotion of this standby would lose over 30 s of writes. See the log of `meander mirror`.
      - alert: MeanderGatewayCutOff
        expr: meander_cluster_reachable == 0 and ignoring (instance, pod) max without (instance, pod) (meander_cluster_reachable) == 1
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
          sum without (instance, pod, protocol, call, outcome)
            (rate(meander_gateway_request_seconds_count{outcome=~"unavailable|overloaded|outcome_unknown"}[5m]))
          / sum without (instance, pod, protocol, call, outcome) (rate(meander_gateway_request_seconds_count[5m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Over 1% of the calls to gateways fail through no fault of the caller.
      - alert: MeanderServerRefusing
        # Clients try again or elsewhere, so this may fire before any call fails. The causes left out are not the server's.
        expr: >
          sum without (call)
            (rate(meander_server_refusals_total{cause!~"misrouted|stale_stamp|invalid|too_large|unauthorized|grant_limit"}[1m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing calls: {{ $labels.cause }}."
      - alert: MeanderServerSlow
        # The share of the time in which a task was overdue.
        expr: rate(meander_server_loop_delay_seconds_sum[2m]) > 0.2
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is short of processor time, or pauses. Its log says where it stalls."
      - alert: MeanderDiskSlow
        expr: >
          meander_server_sync_pending_seconds > 5
          or rate(meander_server_sync_seconds_sum[2m]) / rate(meander_server_sync_seconds_count[2m]) > 0.1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The disk of {{ $labels.instance }} takes over 100 ms for a sync, or has stopped.
      - alert: MeanderDiskFilling
        expr: meander_server_disk_free_bytes / meander_server_disk_size_bytes < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The disk of {{ $labels.instance }} has under 15% free. Free some space, or add servers.
      - alert: MeanderDiskFull
        expr: meander_server_disk_full == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The disk of {{ $labels.instance }} is full. A range with two such replicas takes no writes.
      - alert: MeanderDiskDamaged
        expr: increase(meander_server_bad_blocks_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has read a damaged block. Other servers replace its data; check the disk."
