# Input of `promtool test rules`.
rule_files: [../../../../packaging/monitoring/alerts.yaml]
tests:
  # Every storage node stops answering after 5 minutes.
  - interval: 1m
    input_series:
      - {series: mailrewind_coordinator_leader, values: 1x5 stale}
      - {series: mailrewind_topology_shards, values: 4x5 stale}
      - {series: mailrewind_shard_leaders, values: 4x5 stale}
    alert_rule_test:
      - {eval_time: 5m, alertname: MailrewindNoCoordinator, exp_alerts: []}
      - {eval_time: 5m, alertname: MailrewindLeaderlessShards, exp_alerts: []}
      - eval_time: 9m
        alertname: MailrewindNoCoordinator
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The coordinator has no leader. No undo or filter change can run."}
      - eval_time: 9m
        alertname: MailrewindLeaderlessShards
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "Some or all shards have no leader, so their mailboxes are unavailable. Run `mailrewind cluster status`."
