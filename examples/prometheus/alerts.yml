# docs/monitoring.md gives the first step for each alert. The rules assume one cluster per job.
# Test them with: promtool test rules alerts-test.yml
groups:
  - name: spillway
    rules:
      - alert: SpillwayUnavailable
        expr: absent(spillway_ready{job="spillway"} == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No node is ready.

      - alert: SpillwayNodeNotReady
        expr: up{job="spillway"} unless on (instance) spillway_ready == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is unreachable or not ready."

      - alert: SpillwayResultsLate
        expr: max by (job) (quantile_over_time(0.95, spillway_cluster_result_delay_seconds[5m])) > 0.5
        labels: {severity: warning}
        annotations:
          summary: The result delay was above 500 ms for over 5% of the last 5 minutes.

      - alert: SpillwayResultsStalled
        expr: max by (job) (spillway_cluster_result_delay_seconds) > 10
        labels: {severity: critical}
        annotations:
          summary: A window is more than 10 s overdue.

      - alert: SpillwayRefusingInput
        expr: >-
          max by (job, table, cause) (spillway_cluster_table_refusing) > 0
          or sum by (job) (rate(spillway_http_responses_total{route="/v1/tables/{name}/events",status="429"}[1m])) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: Capacity is exhausted, and producers are refused.

      - alert: SpillwayDiskFull
        expr: max by (job) (spillway_cluster_full_disks) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: A node's disk takes no more input.

      - alert: SpillwayConsumerNearRetention
        expr: max by (job, group, topic) (spillway_consumer_group_retention_use) > 0.75
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} is about to lose unread rows of {{ $labels.topic }}."

      - alert: SpillwayConsumerLostRows
        expr: >-
          max by (job, group, topic) (max_over_time(spillway_consumer_group_lost_rows[15m])) > 0
          or sum by (job) (increase(spillway_expired_reads_total[15m])) > 0
        labels: {severity: critical}
        annotations:
          summary: Retention has deleted rows that a consumer had not read.

      - alert: SpillwayDeadLetters
        expr: >-
          max by (job) (rate(spillway_cluster_dead_letters_total[5m]))
          / max by (job) (rate(spillway_cluster_events_total[5m])) > 0.001
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Over 0.1% of events are dead letters.

      - alert: SpillwayWorkersNotStarting
        expr: sum by (job) (increase(spillway_router_failed_launches_total[5m])) > 10
        labels: {severity: warning}
        annotations:
          summary: Requested workers fail to connect.

      - alert: SpillwayLastingBurst
        expr: max by (job) (spillway_cluster_burst_plan) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The burst plan has run for 15 minutes.
