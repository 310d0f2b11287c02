rule_files: [alerts.yaml]
scrape_configs:
  - job_name: mailrewind
    scheme: https
    # A metrics-only token of every node's admin.tokens.
    authorization: {credentials_file: monitoring.token}
    tls_config: {ca_file: ca.crt}
    static_configs:
      # Storage nodes.
      - targets: ["storage1.example.com:7101", "storage2.example.com:7101", "storage3.example.com:7101"]
  # Front-ends alone have the metrics of deliveries and of the mail certificate.
  - job_name: mailrewind-frontends
    scheme: https
    authorization: {credentials_file: monitoring.token}
    # Their admin port presents the mail certificate. Add ca_file if its authority is not a public one.
    tls_config: {server_name: mail.example.com}
    static_configs:
      - targets: ["frontend1.example.com:7102", "frontend2.example.com:7102"]
        # The alerts and the dashboard select this label.
        labels: {job: mailrewind}
