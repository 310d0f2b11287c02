# Prometheus alert rules. They assume the scrape job of prometheus.yaml.
groups:
  - name: mailrewind
    rules:
      - alert: MailrewindNodeDown
        expr: up{job="mailrewind"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Run `mailrewind cluster status`."
      - alert: MailrewindNoCoordinator
        expr: sum(mailrewind_coordinator_leader) == 0 or absent(mailrewind_coordinator_leader)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The coordinator has no leader. No undo or filter change can run."
      - alert: MailrewindLeaderlessShards
        expr: max(mailrewind_topology_shards) - sum(mailrewind_shard_leaders) > 0 or absent(mailrewind_shard_leaders)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Some or all shards have no leader, so their mailboxes are unavailable. Run `mailrewind cluster status`."
      - alert: MailrewindNoFrontend
        expr: mailrewind_coordinator_frontends_up == 0 and mailrewind_coordinator_leader == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No front-end is up, so no mail can be delivered or read."
      - alert: MailrewindSlowNode
        expr: mailrewind_node_slow > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is slower than its peers. `mailrewind cluster status` says why."
      - alert: MailrewindUnderReplicated
        expr: sum(mailrewind_under_replicated_groups) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} Raft groups have a replica that is down or catching up. Run `mailrewind cluster status`."
      - alert: MailrewindReplicaOutOfService
        expr: mailrewind_failed_replicas > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} are out of service. `mailrewind cluster status` says why."
      - alert: MailrewindReplicasShareZone
        expr: sum(mailrewind_coordinator_shared_zone_groups) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} Raft groups would lose their majority with one zone. Run `mailrewind cluster status`."
      - alert: MailrewindUpgradeUnfinished
        expr: max(mailrewind_supported_feature_level) > max(mailrewind_feature_level)
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "An upgrade has not finished, so no undo can start. `mailrewind cluster status` names the old nodes."
      - alert: MailrewindOutdatedNode
        expr: increase(mailrewind_rpc_outdated_peers_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses a node that runs an old release. Its log has the address."
      - alert: MailrewindInboxShareDropped
        expr: sum(rate(mailrewind_filter_verdicts_total{verdict="inbox"}[10m])) / sum(rate(mailrewind_filter_verdicts_total[10m]))
          < 0.8 * sum(rate(mailrewind_filter_verdicts_total{verdict="inbox"}[1d])) / sum(rate(mailrewind_filter_verdicts_total[1d]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The share of mail that reaches INBOX is a fifth below its daily mean. Check the filter in the console."
      - alert: MailrewindBackupBehind
        expr: max(mailrewind_backup_lag_seconds) > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The backup is more than a minute behind. Run `mailrewind cluster status`."
      - alert: MailrewindIncident
        expr: sum(mailrewind_incidents) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Verdicts, a scanner weight or users' moves into or out of Junk have changed. Run `mailrewind incident list`."
      - alert: MailrewindDeliveriesDeferred
        expr: sum(rate(mailrewind_smtp_deliveries_seconds_count{outcome=~"not_stored|unknown"}[5m]))
          > 0.01 * sum(rate(mailrewind_smtp_deliveries_seconds_count[5m]))
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "More than 1% of deliveries fail temporarily. Run `mailrewind cluster status`."
      - alert: MailrewindSlowDeliveries
        expr: histogram_quantile(0.99, sum by (le) (rate(mailrewind_smtp_deliveries_seconds_bucket[5m]))) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The 99th percentile of delivery latency exceeds 500 ms."
      - alert: MailrewindUndoBlocked
        expr: sum(mailrewind_coordinator_blocked_shards) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "An undo waits for shards. Run `mailrewind undo status`."
      - alert: MailrewindUndoLeftOpen
        expr: time() - (max(mailrewind_coordinator_open_undo_start_seconds) > 0) > 6 * 3600
        labels: {severity: warning}
        annotations:
          summary: "An undo has been open for over 6 hours and keeps history from expiring. Run `mailrewind undo status`."
      - alert: MailrewindRetentionShortened
        expr: mailrewind_shard_over_budget > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "storage.retention_budget has shortened the undo window on {{ $labels.instance }}."
      - alert: MailrewindCorruptData
        expr: increase(mailrewind_shard_corruptions_total[1h]) > 0
          or (mailrewind_shard_corruptions_total > 0 and process_uptime_seconds < 3600)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found corrupt data and repairs it from a peer. Check its disk."
      - alert: MailrewindReplicasDiverged
        expr: increase(mailrewind_shard_checksum_mismatches_total[1h]) > 0
          or (mailrewind_shard_checksum_mismatches_total > 0 and process_uptime_seconds < 3600)
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} found replicas whose rows differ. Run `mailrewind cluster status`."
      - alert: MailrewindDamagedEmail
        expr: increase(mailrewind_shard_digest_mismatches_total[1h]) > 0
          or (mailrewind_shard_digest_mismatches_total > 0 and process_uptime_seconds < 3600)
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} found mail that differs from the received bytes. Run `mailrewind cluster status`."
      - alert: MailrewindCommandFailed
        expr: increase(mailrewind_shard_failed_commands_total[1h]) + increase(mailrewind_coordinator_failed_commands_total[1h]) > 0
          or (mailrewind_shard_failed_commands_total + mailrewind_coordinator_failed_commands_total > 0 and process_uptime_seconds < 3600)
        labels: {severity: warning}
        annotations:
          summary: "A logged command threw an exception on {{ $labels.instance }} and was rolled back. Its log has the stack trace."
      - alert: MailrewindDiskFilling
        expr: disk_free_bytes{job="mailrewind"} / disk_total_bytes < 0.15
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has less than 15% of its disk free."
      - alert: MailrewindClockSkew
        expr: abs(mailrewind_clock_offset_seconds) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} is off by more than 1 s. The cluster tolerates only one wrong clock."
      - alert: MailrewindCertificateExpiring
        expr: mailrewind_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires within 14 days."
      - alert: MailrewindOutboxDelayed
        expr: mailrewind_outbox_age_seconds > 900
        labels: {severity: warning}
        annotations:
          summary: "Outgoing mail on {{ $labels.instance }} has waited for more than 15 minutes. Check the relay."
