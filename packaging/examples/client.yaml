# Selects a cluster for the command line: `mailrewind --cluster client.yaml ...`, or set MAILREWIND_CLUSTER.
# Any storage node answers, and a command moves on to the next when one fails.
admin_urls:
  - https://storage1.example.com:7101
  - https://storage2.example.com:7101
  - https://storage3.example.com:7101
token_file: operator.token
authority_file: ca.crt
