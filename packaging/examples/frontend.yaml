# A front-end. docs/reference/configuration.md lists every key.
name: frontend1
role: frontend
# Only temporary files: a front-end has no durable state.
data_directory: /var/lib/mailrewind/frontend

# The same on every node, except for the certificate and key. Relative paths start at this file.
cluster:
  # The nodes that the cluster is created with. Later nodes keep this list and join with `cluster add-node`.
  storage_nodes:
    - {name: storage1, address: "storage1.example.com:7100", zone: rack1}
    - {name: storage2, address: "storage2.example.com:7100", zone: rack2}
    - {name: storage3, address: "storage3.example.com:7100", zone: rack3}
  # Fixed for the life of the cluster: 8 for each storage node that it may ever have.
  shard_count: 48
  # From `mailrewind token create`.
  secret_file: cluster.secret
  # From `mailrewind certificate create`.
  tls:
    certificate_file: frontend1.crt
    key_file: frontend1.key
    authority_file: ca.crt

# Health checks and metrics.
admin:
  listen: 0.0.0.0:7102
  tokens:
    - {name: monitoring, token_file: monitoring.token, metrics_only: true}

# The certificate that mail clients see. Renewed files are picked up without a restart.
tls:
  certificate_file: mail.example.com.crt
  key_file: mail.example.com.key

mail:
  hostname: mail.example.com

listeners:
  - {protocol: imap, listen: "0.0.0.0:143", tls: starttls}
  - protocol: imap
    listen: 0.0.0.0:993
    tls: implicit
    # Behind a load balancer that sends the PROXY header:
    # trusted_proxies: [10.0.0.0/24]
  # For a Postfix on this machine.
  - {protocol: lmtp, listen: "127.0.0.1:24", tls: none}
  # - {protocol: socketmap, listen: "127.0.0.1:7024", tls: none}
  # To let users edit their filters:
  # - {protocol: managesieve, listen: "0.0.0.0:4190", tls: starttls}
  # To receive mail directly instead:
  # - {protocol: smtp, listen: "0.0.0.0:25", tls: starttls}
