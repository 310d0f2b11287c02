# A text index for body rules

An undo of a `body :text` rule read every body of its window. The search was 2% of that; the rest was reading, Zstandard,
quoted-printable and HTML. So only not reading a body helps. [The specification](../../docs/design/storage.md#text-index) has the result.

All figures are CPU times from a 32-core machine with a load average of 50 to 140, where equal runs differ by 40%. The data is
`bench/undo-scenario body --scale 0.15`: 135,122 verbs with 27,237 emails of 75 KB.

## Replay

`StoredReplayBenchmark` on one shard, one thread, warm page cache. The checksums of the totals were equal.

| Step | µs per verb |
| --- | --- |
| Rows, no index | 44-73 |
| Replay segments and the index | 5.6-9.4 |

37% of the remainder still reads bodies: 1.5% of the indexed emails, and the 7% of the positions that fill no file yet. That tail
is 1,024 positions on average, so its share falls with the window's size. Recorded keys and signatures were not timed apart.

| Key, on 2,520 indexed emails | Bodies read |
| --- | --- |
| `limited offer`, recorded, with 120 matches | 0 |
| Three new phrases of 16-21 bytes, which together match 1% of the generated mail | 17, 12 and 8 |
| `wire transfer`, absent | 38 |
| `act now`, absent | 443 |
| `viagra`, which has two grams | 698 |

The generated text has a small grammar, so real mail will give other counts.

## Whole undo

One run each on 4 shared cores, with 50 IMAP commands and 10 deliveries a second, before the columnar replay segments. No mailbox was
wrong, and `undo verify` passed. The warm-up of 20 s was too short: both clusters still used 2 cores before the undo, which the CPU
times include. So this shows the disk reads, but not whether the undo is 6 times as fast.

| Build | Undo, s | Core-s | Disk reads, MB |
| --- | --- | --- | --- |
| 0.3.0 | 18.9 | 65 | 1,845 |
| With the index | 11.4 | 39 | 367 |

The default live traffic saturated these cores, so those runs are void. The whole load took 1,822 µs of CPU per verb on 0.3.0, and
2,521 and 2,978 µs in two runs of this build under other machine loads. The index explains about 150 µs of the second figure. The rest,
noise or other changes since 0.3.0, needs a quiet machine.

## Cost of building

| Built by | Builder threads, with replay segments, core-s | Share of the nodes' CPU time during the load |
| --- | --- | --- |
| Every replica | 36 of 377 | 9.6%, and 13% once the JIT compiler had settled |
| The leader (chosen) | 21 of 435 | 4.9% |

The index is 90% of the builder's samples in the first row: extraction 35%, hashing 33%, transposing 14%. It takes 5.9 KB per email.
Building on every replica would survive a failover, but broke the limit of 10%. A follower without an index would read every body of
its tasks, so followers take no part while the leader's index covers most of the window. After a failover that shard's undo is as
slow as before until the new leader has rebuilt the files. A filter without a `body :text` test pays nothing.

## Not built

| Option | Why not |
| --- | --- |
| Key results in the log, from the delivery's own run | A run stops at its first match, and skips tests behind a header rule. It would also change the replicated format for derived data. |
| Searching all of a file's candidates in file order | It would search emails that never reach the test, and extract each once per test. With 1.5% of the emails as candidates, order saves no bytes. It could halve the reads for `:raw`, `:regex` and short keys, which still read by mailbox. |

Read-ahead now loads a 1 MiB block at the 16th read in it, not the first. Otherwise 1.5% of the emails would load most blocks.
