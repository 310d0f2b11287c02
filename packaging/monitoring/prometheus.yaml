rule_files: [alerts.yaml]
scrape_configs:
  - job_name: mailrewind
    scheme: https
    # A metrics-only token of every node's admin.tokens.
    authorization: {credentials_file: monitoring.token}
    tls_config: {ca_file: ca.crt}
    static_configs:
      - targets: ["storage1.example.com:7101", "storage2.example.com:7101", "storage3.example.com:7101"]
