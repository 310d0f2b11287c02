# One machine, against release 0.4.0

Each table is one otherwise idle 32-core AMD EPYC virtual machine, with three alternating runs in the order given, the older build first. No run is left out.
0.4.0 is ab758081, and each table names its development build of 0.5.0. [Undo performance](../../docs/reference/performance.md#on-one-machine) and
[serving performance](../../docs/reference/serving-performance.md) have the commands. No mailbox was wrong, no live command was refused, and every `undo verify` passed.
*Wait* is the time for which the virtual CPUs waited for the host's during a run. It was not recorded for the loads of `bench/undo-scenario`, and each of those was measured once.

## Standard and rewritten

| 8ffab4a6, `--scale 0.3 --warmup-seconds 40` | `standard`: 0.4.0 | 0.5.0 | `rewritten`: 0.4.0 | 0.5.0 |
| --- | --- | --- | --- | --- |
| Undo, s | 3.21; 3.17; 2.99 | 2.76; 2.53; 2.57 | 4.21; 4.80; 4.25 | 4.21; 4.26; 4.08 |
| Client p99, ms | 126; 118; 109 | 102; 114; 114 | 100; 105; 95 | 77; 95; 89 |
| The same before the undo | 29; 25; 28 | 29; 26; 26 | 30; 28; 25 | 26; 24; 27 |
| Storage CPU, s | 20.0; 19.5; 18.4 | 16.8; 15.2; 15.5 | 26.8; 30.4; 27.1 | 26.5; 26.9; 25.8 |
| Disk reads, MB | 214; 599; 612 | 438; 486; 459 | 357; 530; 619 | 516; 524; 536 |
| Cores in use before the undo | 4.92; 5.27; 5.42 | 5.55; 5.60; 5.46 | 5.74; 5.68; 5.29 | 5.61; 5.51; 5.50 |
| CPU per loaded verb, µs | 430 | 432 | | |

The window has 3.78 million verbs, and 12,996 mailboxes change. Wait: at most 0.4 s. The standard gain of 0.60 s exceeds the 0.22 s width of the older range.

## Realistic and sparse

| 603e0ed7, `--scale 0.3 --warmup-seconds 40` | `realistic`: 0.4.0 | 0.5.0 | `sparse`: 0.4.0 | 0.5.0 |
| --- | --- | --- | --- | --- |
| Undo, s | 1.57; 1.64; 1.91 | 1.65; 1.81; 3.06 | 1.61; 1.70; 1.40 | 1.48; 1.62; 2.05 |
| Client p99, ms | 77; 86; 80 | 79; 114; 215 | 65; 103; 67 | 57; 63; 69 |
| The same before the undo | 24; 26; 41 | 26; 37; 45 | 27; 28; 31 | 22; 30; 27 |
| Storage CPU, s | 8.9; 9.7; 12.1 | 9.0; 10.9; 19.4 | 8.8; 9.4; 7.5 | 8.2; 8.9; 11.4 |
| Disk reads, MB | 234; 541; 524 | 316; 175; 293 | 485; 501; 429 | 383; 271; 361 |
| Cores in use before the undo | 4.78; 5.33; 6.13 | 5.60; 6.08; 6.02 | 5.17; 5.43; 5.62 | 5.14; 5.88; 5.61 |
| CPU per loaded verb, µs; both loads at once | 708 | 654 | 445 | 433 |

The windows have 0.93 and 3.78 million verbs, and 3,031 and 542 mailboxes change. Wait, for both scenarios together: 22 s in the third run of 0.5.0, and otherwise at most 0.4 s.

## Body rule

| 22995257, `body --scale 0.2 --warmup-seconds 30` | 0.4.0 | 0.5.0 |
| --- | --- | --- |
| Undo, s | 5.07; 4.65; 3.49 | 4.97; 3.88; 6.93 |
| Client p99, ms | 166; 131; 133 | 170; 142; 191 |
| The same before the undo | 35; 31; 24 | 59; 54; 141 |
| Storage CPU, s | 31.6; 30.1; 22.3 | 31.0; 24.2; 39.3 |
| Disk reads, MB | 542; 327; 263 | 320; 285; 376 |
| Cores in use before the undo | 3.84; 4.21; 3.77 | 4.34; 4.25; 4.63 |
| Load, verbs/s; CPU per loaded verb, µs | 2,455; 2,348 | 4,113; 1,917 |
| Wait, s | 6; 0; 1 | 3; 0; 124 |

The window has 0.20 million verbs, and 653 or 654 mailboxes change. The p99 before the undo is higher with 0.5.0 also in the two undisturbed runs. The cause was not profiled.

## Scanner

| 688b2f32, `--emails 5000` | Undo, s | Scans | rspamd CPU, s | Storage CPU, s |
| --- | --- | --- | --- | --- |
| Weight, 0.4.0 | 4.13; 3.79; 3.52 | 389; 386; 382 | 3.28; 2.96; 2.78 | 25.20; 22.66; 21.07 |
| Weight, 0.5.0 | 3.73; 3.66; 3.67 | 382; 376; 371 | 2.87; 2.60; 2.67 | 24.15; 23.34; 23.10 |
| Threshold, 0.4.0 | 2.48; 2.37; 2.09 | 393; 371; 397 | 2.90; 2.67; 2.93 | 13.11; 11.94; 10.75 |
| Threshold, 0.5.0 | 2.60; 2.65; 2.41 | 379; 368; 381 | 2.89; 2.99; 2.68 | 13.67; 13.58; 12.47 |
| Composite, 0.4.0 | 2.31; 2.11; 1.95 | 383; 390; 357 | 2.81; 2.79; 2.73 | 8.68; 8.87; 8.66 |
| Composite, 0.5.0 | 2.25; 2.56; 2.40 | 377; 375; 383 | 2.90; 3.27; 3.05 | 10.24; 11.05; 10.28 |
| Rule, 0.4.0 | 5.09; 5.17; 5.96 | 5,000 each | 14.47; 15.95; 18.02 | 17.31; 16.26; 19.27 |
| Rule, 0.5.0 | 5.83; 4.63; 4.92 | 5,000 each | 17.75; 14.13; 14.18 | 20.56; 16.60; 18.23 |

Wait: 39, 13 and 5 s for 0.4.0; 24, 9 and 19 s for 0.5.0. Each run generates other mail, with 7,723 to 9,552 deliveries.

## The first working version

| `bench undo --verbs 2000000 --verb-api --warmup-seconds 10` | ff0d054 | 22b866cc |
| --- | --- | --- |
| Undo, s | 4.10; 4.71; 3.45 | 1.31; 0.91; 0.99 |
| Client p99, ms | 313; 193; 128 | 66; 59; 48 |
| The same before the undo | 7.8; 8.7; 7.1 | 11.8; 9.7; 9.7 |
| Slowest write, ms | 761; 607; 258 | 96; 87; 61 |
| Load, verbs/s | 40,250; 27,694; 42,162 | 39,856; 40,772; 42,398 |
| Retries during the load | 0 | 415; 443; 124 |
| Wait, s | 5; 416; 2 | 34; 2; 2 |

Both loaded 2,001,611 verbs with 403,454 deliveries, and changed 6,986 or 6,987 mailboxes. The load saturates the cluster, and the retries whose reason was recorded are refusals for overload.

## Deliveries against release 0.3.0

| `lmtp-4k`, 32 outstanding | 0.3.0 (61173160): deliveries/s | p99, ms | e483df6e: deliveries/s | p99, ms |
| --- | --- | --- | --- | --- |
| First pass | 1,304; 1,798; 1,462 | 66.6; 51.2; 54.0 | 1,013; 1,249; 977 | 79.9; 65.3; 75.8 |
| Second pass | 2,051; 2,801; 2,642 | 39.2; 26.1; 27.3 | 2,180; 2,666; 1,837 | 38.4; 34.8; 43.5 |

Wait: at most 0.7 s. The medians differ by 449 and 462 per second, and the older ranges are 494 and 750 wide.

## Serving

| ad5104e9, 32 outstanding | Deliveries/s | p99, ms | IMAP commands/s | p99, ms |
| --- | --- | --- | --- | --- |
| 0.4.0, first pass | 658; 837; 1,254 | 109.1; 86.0; 62.0 | 1,684; 5,009; 4,565 | 55.0; 18.7; 20.9 |
| 0.4.0, second pass | 1,518; 2,092; 2,353 | 48.6; 37.6; 36.4 | 3,066; 5,539; 5,699 | 33.5; 14.9; 15.0 |
| 0.5.0, first pass | 655; 1,545; 1,318 | 105.5; 56.1; 59.4 | 2,306; 1,240; 5,424 | 45.1; 73.2; 16.9 |
| 0.5.0, second pass | 1,491; 2,410; 2,440 | 48.1; 39.2; 34.8 | 3,523; 3,221; 5,885 | 26.0; 26.0; 14.1 |
| Dovecot, default | 1,306; 1,101; 1,515 | 55.8; 93.7; 46.8 | 17,566; 19,691; 20,103 | 9.7; 8.6; 8.0 |
| Dovecot, `always` | 1,099; 1,373; 1,347 | 64.3; 53.0; 53.0 | 10,280; 15,064; 14,410 | 13.8; 9.6; 10.0 |

Wait: 177, 7 and 0 s for 0.4.0 with Dovecot `always`; 98, 114 and 0 s for 0.5.0 with the default Dovecot. Only the third pair is undisturbed.

| f66189c5, `reads` again, without Dovecot | IMAP commands/s | p99, ms |
| --- | --- | --- |
| 0.4.0, first pass | 4,930; 5,471; 5,126 | 18.8; 15.7; 17.7 |
| 0.4.0, second pass | 5,713; 5,327; 5,442 | 14.3; 15.7; 15.6 |
| 0.5.0, first pass | 4,748; 4,559; 4,823 | 20.0; 20.6; 19.6 |
| 0.5.0, second pass | 5,832; 5,813; 5,733 | 14.7; 14.5; 14.6 |

Wait: at most 0.3 s. The ranges do not overlap, but the second pass's gain of 371 per second is less than the older range's width of 386, and the first pass's loss of 378 is less than 541.
