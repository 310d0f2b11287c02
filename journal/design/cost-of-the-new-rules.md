# The cost of the new rules, the digests and the quota rows

The standard undo and ordinary writes were required to get no slower. Three alternating runs compared 61173160 (0.3.0) with 074698d1
on an otherwise unused 32-core AMD EPYC virtual machine, each with its own `bench`. No mailbox was wrong.

```sh
bin/mailrewind bench undo --verbs 1000000 --verb-api --warmup-seconds 10
bin/mailrewind bench serve lmtp --messages 50 --warmup-seconds 10 --seconds 10
```

| Median (range) | 0.3.0 | 074698d1 |
| --- | --- | --- |
| Undo, s | 1.20 (1.09 to 1.25) | 1.21 (1.06 to 1.27) |
| Client p99 during it, ms | 78 (60 to 82) | 61 (58 to 64) |
| Loading, verbs/s | 26,209 (24,725 to 28,875) | 27,914 (25,786 to 29,554) |
| LMTP deliveries/s | 10,028 (9,490 to 12,986) | 10,692 (7,983 to 12,235) |

Every median lies within the range of 0.3.0, so none is a gain. In four of the six runs the virtual CPUs waited 84 to 189 s for the host.
The two quiet runs had 12,986 and 12,235 deliveries/s.

**This does not show that a large undo is no slower.** Fixed costs dominate one of a million verbs on 32 cores. On a loaded machine,
`ReplayBenchmark` took 394 to 457 ns per verb against 260 to 367. Cancellations and reverts read the history three times, and many verbs
on one very large family take quadratic time. The next comparison needs 12.5 million verbs on 8 cores.
