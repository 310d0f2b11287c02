# Figures of release 0.2.0

The manual had these until release 0.4.0. They were not measured again in this form.

## Other incidents

These figures are of release 0.2.0. Each row ran under peak traffic per node, with the options of its [scenario](../../docs/reference/benchmarks.md#scenarios).
[The journal](realistic-benchmark.md) has the runs of release 0.1.0, which used other machines.

| Scenario | Storage nodes | Seconds, in each run | Speed against 0.1.0 |
| --- | --- | --- | --- |
| The realistic incident, 4 million verbs | 5 | 2.65 | 2.9 times |
| A `:text` body filter | 5 | 4.60; 4.45 | 1.8 times |
| A `:raw` body filter | 5 | 6.11; 9.15 | 1.1 to 1.7 times |
| 600,000 verbs in 100,000 mailboxes, 4% changed | 4 of 4 cores | 3.38; 3.81; 3.75 | |

Reading 1,000 changed mailboxes just after an undo (`--read-changed 1000`) took 5.7 to 7.0 s, which is slower than in 0.1.0.
With `--list-percent 20`, deliveries had a p99 of 58 to 91 ms during the undos.

## Serving

Operations per second with default settings, in three alternating runs:

| Work | Outstanding | Mailrewind, first pass | Mailrewind, second pass | Dovecot | Ratio of medians | p99 in ms: Mailrewind; Dovecot |
| --- | --- | --- | --- | --- | --- | --- |
| LMTP deliveries, 4 KB | 8 | 335; 369; 390 | 930; 949; 1,052 | 899; 1,031; 1,021 | 0.93 | 26; 15 |
| | 32 | 521; 521; 421 | 1,451; 1,533; 1,338 | 1,134; 1,118; 1,098 | 1.3 | 65; 64 |
| | 128 | 769; 875; 753 | 2,054; 2,317; 2,590 | 1,013; 972; 938 | 2.4 | 178; 240 |
| IMAP commands, 80% reads | 8 | 1,321; 1,212; 1,308 | 1,986; 1,923; 2,186 | 18,923; 18,377; 15,519 | 0.11 | 13; 3 |
| | 32 | 1,145; 3,707; 3,251 | 2,254; 4,769; 4,744 | 11,190; 18,924; 18,873 | 0.25 | 43; 13 |
| | 128 | 4,334; 5,400; 4,251 | 6,109; 7,254; 8,069 | 13,405; 13,486; 10,402 | 0.54 | 51; 51 |

The ratio and the worst run's p99 are those of the second pass. The goal of twice Dovecot is met only for deliveries with 128
outstanding.

Every Mailrewind read waits for a quorum. Flag changes and the first fetch of each body are synced on two replicas, while Dovecot's
default, `mail_fsync = optimized`, syncs neither. More outstanding requests share those rounds and syncs.
[The journal](serving-default-settings.md) has the profile and the comparison with release 0.1.0.

## Method

```sh
apt install dovecot-imapd dovecot-lmtpd dovecot-sieve
export SERVER_CPUS=0-3 CLIENT_CPUS=4-7 PASS_COUNT=2 MEASURED_SECONDS=15
CONNECTION_COUNT=32 bench/compare-dovecot lmtp-4k    # and 8, 128
CONNECTION_COUNT=32 bench/compare-dovecot reads
IDLE_CONNECTION_COUNT=2000 bench/compare-dovecot idle dovecot
bench/compare-dovecot undo mailrewind dovecot-never dovecot sieve-filter
```

The script is in the source tree. Each run starts with an empty store, uses the same generator on four other cores, and verifies
every mailbox; none was wrong. [Benchmarks](../../docs/reference/benchmarks.md) defines the workloads.

| | |
| --- | --- |
| Load | Closed loop, one request per connection, no TLS, the same 20-rule Sieve script, 500 messages per IMAP mailbox |
| Mailrewind | Default settings, and so 24 shards |
| Dovecot | mdbox, a compiled script, reused processes, an authentication cache, no informational logging |
| Machine | An 8-core AMD EPYC virtual machine that ran nothing else, another one for each row |

The hosts have other tenants, and a machine's speed can change by a factor of 2, so compare within a row. A Mailrewind run is two
*passes* on one cluster, each with new mailboxes. The JVMs compile for about 30 s under load, which reaches into the second pass.

## Many recipients, and marking a folder read

One client and a default cluster on all eight cores of such a machine, in one run:

| Operation | Milliseconds |
| --- | --- |
| 4 KB to 100 recipients: median; slowest of 100 | 17; 38 |
| 75 KB: median; slowest of 30 | 36; 161 |
| 1 MB: median; slowest of 5 | 244; 270 |
| 10 MB: slowest of 2 | 1,891 |
| `STORE 1:* +FLAGS.SILENT \Seen` on 102,400 messages, 1% unread, three times | 31; 22; 32 |
| The same without `.SILENT`; the first also logs that each message was shown | 1,029; 132; 266 |
