# A loss of LMTP throughput that did not repeat

Three alternating runs at b2498e80 gave 6,355 deliveries/s (5,185 to 6,982) against 9,866 (7,894 to 14,026) for 0.2.0. That host's
processors waited for a quarter to a half of the time that they ran. At 9c98126c, on a host where they waited for about 1%, the
medians were 13,441 and 13,536. Whether the first result came from the host or from code that has changed since was not established.

## At 67f6153c

The same commands after the pending returns and the fairness of small emails gave the medians below. The client p99 during
the undo rose from 37 to 62 ms, against 26 and 32 ms for 0.2.0 in the same runs. The cause was not sought. The host was less quiet: its virtual CPUs waited 7 to 72 s per run.

The release's figures, below, are of a later measurement, at 2f41562f. The first run of 0.2.0 waited 250 s for virtual CPUs and the second of 0.3.0 213 s; the others waited 14 to 60 s.
At 67f6153c the medians were, for 0.2.0 and 0.3.0: undo 1.02 and 0.97 s, p99 32 and 62 ms, loading 33,484 and 31,135 verbs/s, LMTP 13,734 and 12,215 deliveries/s.

## Cost of release 0.3.0

These compare release 0.2.0 with 0.3.0 on one 32-core AMD EPYC
machine, with a local cluster and three alternating runs each. No mailbox was wrong.

```sh
bin/mailrewind bench undo --verbs 1000000 --verb-api --warmup-seconds 10
bin/mailrewind bench serve lmtp --messages 50 --warmup-seconds 10 --seconds 10
```

| Median (range) | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| Undo, s | 0.92 (0.90 to 0.96) | 1.02 (1.01 to 1.30) |
| Client p99 during it, ms | 46 (38 to 57) | 81 (67 to 87) |
| Loading, verbs/s | 30,244 (22,993 to 30,824) | 29,962 (28,723 to 30,281) |
| LMTP deliveries/s | 13,780 (13,549 to 14,351) | 11,698 (6,659 to 11,923) |

Only the ranges of the loading overlap. The host was contended during one run of each release. IMAP throughput was not compared. Each commit has a second disk sync, which raised the
median commit of `RaftBenchmark` from 0.8 to 1.3 ms at 3,000 entries/s on another machine; a disk with slow syncs loses more.
