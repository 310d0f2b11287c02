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
