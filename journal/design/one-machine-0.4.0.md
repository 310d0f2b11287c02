# One machine, against release 0.3.0

**Result: missed.** The standard incident shows no clear gain (target: 3 times). A body rule is 1.55 times as fast (target: 6), with 15% of the
disk reads. No run had a wrong mailbox or a refused command, and `undo verify` passed in each.

Three alternating runs of `bench/undo-scenario` on an otherwise idle 32-core AMD EPYC virtual machine, with one load per build. Medians and ranges:

| | `standard --scale 0.5`: 0.3.0 | 904a761d | `body --scale 0.2 --warmup-seconds 30`: 0.3.0 | 037aba13 |
| --- | --- | --- | --- | --- |
| Undo, s | 5.35 (4.31 to 5.59) | 4.44 (4.26 to 4.75) | 6.85 (6.62 to 8.28) | 4.42 (3.09 to 4.67) |
| Client p99, ms | 74 (64 to 105) | 109 (89 to 138) | 89 (76 to 101) | 94 (88 to 114) |
| The same before the undo | 14 | 15 | 27 | 34 |
| Storage CPU, s | 35.0 | 27.9 | 43.8 | 28.0 |
| Disk reads, MB | 946 | 1,005 | 2,348 | 360 |
| Cores in use before the undo | 3.21 | 4.03 | 3.74 | 4.19 |
| CPU per loaded verb, µs | 405 | 440 | 1,672 | 1,831 |

904a761d is 5f783e3c with one change to a test. The slowest standard run of 0.3.0 waited 14 s for its host's CPUs.

## What to look at next

- Client p99 during the standard undo was worse in all three pairs. Two workers now always run, whatever the pacer allows; that is a guess, not a measurement.
- The nodes use 26% more CPU during the warm-up. It includes the new rehearsal and the building of segments, so the cost of serving itself is unknown.
- `undo verify` seemed to take about three times as long, judging by its progress lines.
- The body runs had half the usual warm-up, and the text index may still have been rebuilding.
