rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a burst that is absorbed in time raises no alert
    interval: 1m
    input_series:
      - {series: 'up{job="spillway", instance="a"}', values: 1+0x20}
      - {series: 'spillway_ready{job="spillway", instance="a"}', values: 1+0x20}
      - {series: 'spillway_cluster_burst_plan{job="spillway", instance="a"}', values: 1+0x10 0+0x10}
      - {series: 'spillway_cluster_result_delay_seconds{job="spillway", instance="a"}', values: 0.1+0x20}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 10m, exp_samples: []}
      - {expr: 'ALERTS', eval_time: 20m, exp_samples: []}

  - name: an unreachable node and late windows raise their alerts
    interval: 1m
    input_series:
      - {series: 'up{job="spillway", instance="a"}', values: 1+0x20}
      - {series: 'up{job="spillway", instance="b"}', values: 0+0x20}
      - {series: 'spillway_ready{job="spillway", instance="a"}', values: 1+0x20}
      - {series: 'spillway_cluster_result_delay_seconds{job="spillway", instance="a"}', values: 0.1+0.1x20}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="SpillwayNodeNotReady", instance="b"}', value: 1}
          - {labels: '{alertname="SpillwayResultsLate"}', value: 1}

  - name: a consumer group is reported before it loses rows, and after it has skipped them
    interval: 1m
    input_series:
      - {series: 'spillway_consumer_group_retention_use{job="spillway", group="g", topic="t"}', values: 0+0.1x10 0+0x10}
      - {series: 'spillway_consumer_group_lost_rows{job="spillway", group="g", topic="t"}', values: 0+0x10 5 0+0x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", group="g"})
        eval_time: 9m
        exp_samples: [{labels: '{alertname="SpillwayConsumerNearRetention"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing", group="g"})
        eval_time: 15m
        exp_samples: [{labels: '{alertname="SpillwayConsumerLostRows"}', value: 1}]
