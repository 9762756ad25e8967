# Prometheus alerting rules for nodes that are scraped under job="spillway".
# Every node reports the spillway_cluster_* series for the whole cluster, hence max().
groups:
  - name: spillway
    rules:
      - alert: SpillwayResultsLate
        expr: max(spillway_cluster_result_delay_seconds) > 0.5
        for: 30s
        labels: {severity: page}
        annotations:
          summary: Results are over 500 ms late. The nodes' "Late window" log lines name the stage.
      - alert: SpillwayRefusingInput
        expr: max(spillway_cluster_overloaded_nodes) > 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: Producers are being refused. spillway status shows the reason.
      - alert: SpillwayNoLeader
        expr: max(spillway_cluster_sequencer_leader) < 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: No node knows a sequencer leader, so no input is acknowledged.
      - alert: SpillwayDiskFull
        expr: max(spillway_cluster_full_disks) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: A node has only its reserved disk space left.
      - alert: SpillwayNodeNotReady
        expr: up{job="spillway"} == 0 or spillway_ready == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready."
      - alert: SpillwayWorkersNotStarting
        expr: sum(rate(spillway_router_failed_launches_total[5m])) > 0.2 * sum(rate(spillway_router_launches_total[5m]))
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: Over a fifth of the requested workers never connect. Check the launchers' logs.
      - alert: SpillwayDeadLetters
        expr: max(rate(spillway_cluster_dead_letters_total[5m])) > 0.001 * max(rate(spillway_cluster_events_total[5m]))
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Over 0.1% of events are dead letters. Run spillway tail dead_letters.
