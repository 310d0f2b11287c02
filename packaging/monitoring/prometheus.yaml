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
      # Front-ends, which alone have the metrics of deliveries and of the mail certificate.
      - targets: ["frontend1.example.com:7102", "frontend2.example.com:7102"]
