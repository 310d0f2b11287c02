# One machine, against release 0.3.0

## Development builds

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

### What these runs suggested

- Client p99 during the standard undo was worse in all three pairs. Two workers now always run, whatever the pacer allows; that is a guess, not a measurement.
- The nodes use 26% more CPU during the warm-up. It includes the new rehearsal and the building of segments, so the cost of serving itself is unknown.
- `undo verify` seemed to take about three times as long, judging by its progress lines.
- The body runs had half the usual warm-up, and the text index may still have been rebuilding.

## The release's runs

Each table is one otherwise idle 32-core AMD EPYC virtual machine, with three alternating runs in the order given. 0.3.0 is 61173160.
docs/reference/performance.md and serving-performance.md have the commands. No mailbox was wrong. *Wait* is the time for which the virtual CPUs
waited for the host's during a run.

### Scanner

| de778689, `--emails 5000` | Undo, s | Scans | rspamd CPU, s | Storage CPU, s |
| --- | --- | --- | --- | --- |
| Weight, 0.3.0 | 12.79; 8.36; 8.54 | 6,534; 6,659; 6,513 | 30.99; 24.29; 23.32 | 72.06; 53.02; 55.33 |
| Weight, 0.4.0 | 3.12; 3.57; 3.10 | 288 each | 2.42; 2.52; 2.32 | 19.32; 21.75; 18.65 |
| Threshold, 0.3.0 | 8.58; 6.77; 7.11 | 6,404; 6,605; 6,530 | 28.02; 22.83; 23.44 | 40.49; 30.95; 32.92 |
| Threshold, 0.4.0 | 2.03; 2.42; 2.43 | 288 each | 2.22; 2.38; 2.63 | 10.16; 11.11; 11.85 |
| Composite, 0.3.0 | 7.16; 6.26; 6.84 | 7,690; 7,513; 7,522 | 24.09; 21.60; 23.24 | 31.21; 27.16; 29.14 |
| Composite, 0.4.0 | 2.19; 1.99; 2.69 | 288 each | 2.05; 2.39; 2.85 | 7.55; 8.60; 10.49 |
| Rule, 0.3.0 | 7.07; 10.39; 8.19 | 7,818; 8,153; 8,271 | 24.36; 35.76; 27.42 | 29.26; 44.59; 32.39 |
| Rule, 0.4.0 | 4.69; 5.13; 6.16 | 5,000 each | 14.74; 15.45; 19.37 | 19.34; 18.32; 20.02 |

Wait: 99, 30 and 2 s for 0.3.0; 0, 10 and 33 s for 0.4.0. Each run generates other mail, with 7,669 to 9,326 deliveries. The rule's ranges do not
overlap, but its gain of 3.06 s is less than the 3.32 s width of the older range. A factor of 20 would be 0.4 s at this size, less than any undo here took; a larger incident was not measured.

### Serving

| be90c812, 32 outstanding | Deliveries/s | p99, ms | IMAP commands/s | p99, ms |
| --- | --- | --- | --- | --- |
| 0.3.0, first pass | 1,475; 1,231; 1,372 | 60.9; 60.7; 59.1 | 4,562; 3,763; 5,240 | 19.7; 25.5; 17.5 |
| 0.3.0, second pass | 2,329; 2,311; 2,729 | 34.8; 35.8; 27.4 | 5,521; 4,684; 5,572 | 15.6; 19.5; 15.2 |
| 0.4.0, first pass | 1,168; 1,287; 1,222 | 71.7; 62.0; 68.6 | 2,746; 4,213; 5,001 | 33.0; 23.7; 18.7 |
| 0.4.0, second pass | 1,824; 2,203; 2,071 | 44.3; 37.9; 38.7 | 4,471; 5,206; 5,364 | 19.2; 16.2; 15.9 |
| Dovecot, default | 1,520; 1,451; 1,513 | 49.2; 50.7; 47.4 | 13,912; 19,154; 19,668 | 10.4; 8.4; 8.5 |
| Dovecot, `always` | 1,376; 1,076; 1,435 | 51.2; 61.7; 48.1 | 15,758; 16,886; 15,004 | 8.9; 8.3; 9.3 |

Wait: 0, 17 and 0 s for 0.3.0 with Dovecot `always`; 41, 0 and 0 s for 0.4.0 with the default Dovecot. On saturated cores, 11% fewer deliveries
are 12% more CPU time for each. The loads of the undo scenarios took 9% to 10% more for each verb. The cause was not profiled.

### Realistic and sparse

| 0fcf1af9, `--scale 0.3 --warmup-seconds 40` | `realistic`: 0.3.0 | 0.4.0 | `sparse`: 0.3.0 | 0.4.0 |
| --- | --- | --- | --- | --- |
| Undo, s | 1.79; 2.23; 2.01 | 1.54; 1.84; 2.27 | 1.88; 1.84; 2.35 | 1.46; 2.47; 1.85 |
| Client p99, ms | 67; 111; 69 | 55; 88; 144 | 65; 60; 55 | 56; 60; 63 |
| The same before the undo | 20; 19; 50 | 26; 34; 42 | 17; 19; 28 | 22; 23; 37 |
| Storage CPU, s | 10.8; 13.8; 11.8 | 8.8; 10.7; 14.7 | 10.9; 10.9; 14.0 | 8.0; 13.4; 11.0 |
| Disk reads, MB | 736; 802; 789 | 871; 757; 745 | 535; 535; 533 | 501; 509; 382 |
| Cores in use before the undo | 3.98; 4.12; 5.33 | 5.41; 5.69; 5.88 | 3.87; 3.86; 4.15 | 5.02; 5.29; 5.73 |
| CPU per loaded verb, µs; both loads at once | 621 | 685 | 411 | 448 |

The windows have 0.93 and 3.78 million verbs, and 3,031 and 542 mailboxes change. Wait: 0, 0 and 37 s for 0.3.0; 0, 22 and 19 s for 0.4.0.

### The first working version

| `bench undo --verbs 2000000 --verb-api --warmup-seconds 10` | ff0d054 | d23fbf5d |
| --- | --- | --- |
| Undo, s | 5.367; 3.640; 4.195 | 1.264; 1.097; 1.074 |
| Client p99, ms | 246; 169; 223 | 55; 53; 74 |
| The same before the undo | 8.8; 7.0; 8.8 | 10.7; 10.9; 10.4 |
| Slowest write, ms | 507; 515; 573 | 106; 78; 99 |
| Load, verbs/s | 26,720; 39,628; 36,182 | 35,264; 34,665; 36,967 |
| Retries during the load | 0 | 491; 1,212; 1,050 |
| Wait, s | 447; 14; 93 | 85; 76; 22 |

Both loaded 2,001,611 verbs with 403,454 deliveries, and changed 6,987 mailboxes. The load saturates the cluster, and the retries that were printed are refusals for overload.

### Standard and rewritten

| 227e5e90, `--scale 0.4 --warmup-seconds 45` | `standard`: 0.3.0 | 0.4.0 | `rewritten`: 0.3.0 | 0.4.0 |
| --- | --- | --- | --- | --- |
| Undo, s | 4.34; 5.47; 4.69 | 4.07; 3.81; 3.54 | 5.61; 6.34; 5.68 | 5.65; 5.21; 5.91 |
| Client p99, ms | 93; 113; 113 | 133; 102; 123 | 77; 75; 91 | 92; 97; 98 |
| The same before the undo | 20; 21; 16 | 22; 18; 27 | 13; 20; 18 | 20; 19; 31 |
| Storage CPU, s | 28.0; 35.6; 30.5 | 25.3; 24.3; 22.5 | 36.0; 41.8; 37.8 | 36.5; 33.9; 38.5 |
| Disk reads, MB | 744; 777; 749 | 757; 810; 776 | 774; 760; 729 | 768; 845; 876 |
| Cores in use before the undo | 4.16; 4.26; 3.83 | 4.91; 4.72; 5.18 | 3.63; 4.17; 4.06 | 4.88; 4.74; 5.33 |
| CPU per loaded verb, µs | 386 | 421 | | |

The window has 5.03 million verbs, and 17,326 mailboxes change. Wait: at most 1.5 s. The standard ranges do not overlap, but the gain of 0.88 s
is less than the 1.13 s width of the older range.

### Body rule

| 7fb626f8, `body --scale 0.2 --warmup-seconds 30` | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| Undo, s | 9.53; 7.43; 6.43 | 4.32; 3.21; 3.77 |
| Client p99, ms | 112; 71; 64 | 102; 98; 126 |
| The same before the undo | 30; 19; 18 | 87; 24; 28 |
| Storage CPU, s | 61.2; 49.4; 43.5 | 27.8; 20.0; 24.4 |
| Disk reads, MB | 2,377; 2,305; 2,359 | 335; 290; 288 |
| Cores in use before the undo | 3.46; 3.35; 3.43 | 4.15; 3.73; 3.98 |
| Load, verbs/s; CPU per loaded verb, µs | 5,861; 1,557 | 2,992; 2,297 |
| Wait, s | 9; 0; 0 | 27; 0; 0 |

The load of 0.4.0 ran at half the rate, with 48% more CPU for each verb; 037aba13 had needed 10% more. Each is one load, and the wait during it was not
recorded, so a busy host and a regression cannot be told apart. Alternating runs of `bench serve lmtp --message-bytes 75000` would decide that.

## The load of 75 KB mail

`bench/undo-scenario body --scale 0.07 --load-only`, three alternating runs on an idle machine. 037aba13, which had needed 10% more CPU than 0.3.0, took 2,494, 2,234
and 2,331 µs per verb. e8101bdc took 2,365, 2,232 and 2,548. So nothing between them explains the 48% above.
