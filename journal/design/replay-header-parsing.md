# Header parsing in a replay

## Problem

A cluster's replay took 35 core-seconds per node against a budget of 15, and Sieve evaluation was the largest part. One
thread's profile on a standard shard agreed: 28% filter, of which 9.5 points extracted addresses; 17% reading and
decompressing blocks; 9% parsing diverged records; 4.6% descriptions, of which 3 points were the date's regular expression;
and 3.8% totals.

## Method

`StoredReplayBenchmark DIR SCRIPT 8 segments`, mean thread CPU time of the last four rounds, three alternating processes.
The shards came from `bench undo --phase load --verb-api --passes 50` with `--verbs 500000`, and with `--realistic --verbs
200000`. All builds gave the same checksums.

The machine was busy: one build measured 1,178 to 1,835 ns on the realistic shard in six runs. So **each time difference
below is within the noise**. Allocation repeats within 3%, and the profile bounds the gain of both changes at about 12%.

## Changes

Each row adds to the one above. Cells give ns per verb, and then allocated bytes per verb.

| Build | Standard | Realistic | Rewritten script |
| --- | --- | --- | --- |
| Before | 1,176, 937, 1,169; 554 | 1,873, 1,790, 2,029; 623 | 1,770, 1,786, 1,870; 745 |
| Addresses in place | 1,010, 1,153, 1,087; 462 | 1,754, 1,719, 1,846; 526 | 1,757, 1,595, 1,819; 690 |
| Date scanner | 905, 1,202, 1,154; 451 | 1,663, 1,500, 1,673; 516 | 1,351, 1,490, 1,656; 678 |

- **Addresses in place.** A field with one mailbox, no comment and an ASCII address is tested as a range of the header's
  bytes. My first version accepted an unclosed domain literal, on which the full parser consumes the `>`; the randomized
  comparison in `HeaderIndexTest` found it. The row also stops `HeaderIndex` from reallocating its arrays whenever the
  detector and the whole script alternate.
- **Date scanner.** It replaces the regular expression, and gave the same results on a million mutated dates.

Both stay because they cut allocation, and with both, all six realistic and rewritten runs beat their baselines.

## Rejected

One shared `Verdict` for a plain `keep` (`shared-keep-verdict.patch`, against `715a5441`) saved 37 bytes per verb, but no
time: 1,094, 1,074 and 936 ns against 1,017, 1,042 and 987.

## What remains

The warm replay costs about 1.0 µs per verb on one thread, which is within the budget of 1.2, while the cluster paid 2.8.
The filter, record parsing and segment reads have nearly the same shares in both profiles. That points to a cause that slows
all code alike, such as compilation, first touches of memory or shared cores, and not to one stage; this was not isolated.
Partial parsing of diverged records and cheaper totals could save at most 9% and 4%, and were not built.
