# A storage node. docs/reference/configuration.md lists every key.
name: storage1
role: storage
data_directory: /var/lib/mailrewind/storage

# The same on every node, except for the certificate and key. Relative paths start at this file.
cluster:
  # The nodes that `cluster init` creates the cluster with. Later nodes keep this list and join with `cluster add-node`.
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
    certificate_file: storage1.crt
    key_file: storage1.key
    authority_file: ca.crt

rpc:
  listen: 0.0.0.0:7100
  advertise: storage1.example.com:7100

# The admin API, the console and the metrics.
admin:
  listen: 0.0.0.0:7101
  tokens:
    - {name: operator, token_file: operator.token}
    - {name: monitoring, token_file: monitoring.token, metrics_only: true}

# The certificate of the admin port.
tls:
  certificate_file: storage1.crt
  key_file: storage1.key

storage:
  # Outside the Java heap. Leave about half of the machine's memory to the page cache.
  memory: 8GiB
  # A follower catches up from the log if its leaders have written less than three times this meanwhile.
  log_size: 4GiB
  retention: 7d
