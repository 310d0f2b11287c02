# Input of `promtool test rules`.
rule_files: [../../../../../packaging/monitoring/alerts.yaml]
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
  # The first sample of each counter after a node's start is above 0.
  - interval: 1m
    input_series:
      - {series: 'process_uptime_seconds{instance="storage1"}', values: 10+60x70}
      - {series: 'mailrewind_shard_corruptions_total{instance="storage1"}', values: 1x70}
      - {series: 'mailrewind_shard_failed_commands_total{instance="storage1"}', values: 1x70}
      - {series: 'mailrewind_coordinator_failed_commands_total{instance="storage1"}', values: 0x70}
    alert_rule_test:
      - eval_time: 5m
        alertname: MailrewindCorruptData
        exp_alerts:
          - exp_labels: {severity: warning, instance: storage1}
            exp_annotations: {summary: "storage1 found corrupt data and repairs it from a peer. Check its disk."}
      - eval_time: 5m
        alertname: MailrewindCommandFailed
        exp_alerts:
          - exp_labels: {severity: warning, instance: storage1}
            exp_annotations:
              summary: "A logged command threw an exception on storage1 and was rolled back. Its log has the stack trace."
      - {eval_time: 65m, alertname: MailrewindCorruptData, exp_alerts: []}
      - {eval_time: 65m, alertname: MailrewindCommandFailed, exp_alerts: []}
