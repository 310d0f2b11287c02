# The cost of the first fixes of 0.5.0

Release 0.4.0 against commit 85367126, alternately, three runs each, on one otherwise idle virtual machine with 32 cores. Median (range).

```sh
bin/mailrewind --json bench undo --verbs 2000000 --verb-api --warmup-seconds 10 --time-series undo.csv
bin/mailrewind --json bench serve lmtp --warmup-seconds 10 --seconds 15
bin/mailrewind --json bench serve imap --connections 128 --warmup-seconds 10 --seconds 15
```

| | 0.4.0 | 85367126 |
| --- | --- | --- |
| `undo run`, s | 1.22 (0.98 to 1.46) | 1.17 (1.08 to 1.31) |
| Client p99 during the undo, ms | 62 (61 to 93) | 52 (46 to 61) |
| LMTP deliveries/s | 9,681 (9,050 to 11,370) | 11,172 (9,923 to 11,959) |
| IMAP commands/s | 26,776 (26,637 to 27,692) | 28,113 (26,345 to 28,147) |

No request failed, and no mailbox was wrong. Other tenants of the host delayed 0.4.0's runs more, so the better medians are no gains. **Among runs with
similar delays, the undo took 7 to 19% longer than in 0.4.0.** A one-second undo cannot settle that; it needs a larger one. Users' scripts, the outbox and the
backup were not timed.

## The fixes after the speed work

742b6c1e1 against 1991c3020, alternately, on one otherwise idle virtual machine with 32 cores. Each cell has the three runs in order.

```sh
bin/mailrewind --json bench serve lmtp --warmup-seconds 10 --seconds 15
bench/undo-scenario standard --scale 0.3 --warmup-seconds 40
```

| | 742b6c1e1 | 1991c3020 |
| --- | --- | --- |
| Undo of 3.8 million verbs, s | 2.34, 2.38, 2.94 | 2.80, 2.64, 2.69 |
| Client p99 during it, ms | 92, 110, 120 | 119, 112, 132 |
| LMTP deliveries/s | 9,685, 12,659, 11,732 | 10,789, 10,654, 11,673 |
| Wait for the host's CPUs in the run, s | 164, 2, 18 | 44, 33, 7 |

No request was refused, and no mailbox was wrong. **The median undo took 13% longer, and the median delivery rate was 8% lower.** Both lie inside the earlier commit's
range, so three runs neither show nor exclude that cost. One suspect for the undo is that `SCHED_IDLE` now needs a CPU cgroup of the node's own.
IMAP was not timed: with `--messages 100` the benchmark's users ran out of mail.
