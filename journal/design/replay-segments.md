# Reading a window sequentially

## Problem

History and headers are keyed by mailbox and position. Once compaction has mixed a window with older mail, each mailbox
costs a seek per level, and read-ahead fetches mail that the replay does not need. A node should replay 12.5 million verbs
in about 15 core-seconds, or 1.2 µs per verb, with an empty page cache.

## Options

- **Hour-prefixed keys** put the hour before the mailbox id. They need no second copy, but a migration, and a client's
  header fetch touches every hour of its folder. `hour-prefixed-keys.patch` has the migration and the read path. It
  compacts the migrated rows to one sorted run, which flatters it. Writes and client reads were not measured.
- **Replay segments** are derived files, described in [storage.md](../../docs/design/storage.md#replay-segments).

## Method

`StoredReplayBenchmark` of `916fda11` replays one shard on one thread, twice in a new JVM. The first round starts with an
empty page cache and 128 KiB of read-ahead, and includes the interpreter and C1; the second is warm. Each store had its own
8-core AMD EPYC VM on a shared host. The variants ran alternately, three times, and all gave the same checksum. Disk reads
include the JVM's start. [replay-cost.md](replay-cost.md#method) has the commands; the benchmark now also takes a mode.

`bench undo --realistic --verbs 1000000 --passes 50`, after 1.2 million older verbs:

| Variant | First round, s | Disk reads | MB read | Second round, µs per verb |
| --- | --- | --- | --- | --- |
| Rows, whole filter (`plain`) | 9.0, 11.6, 10.0 | 16,200 | 1,070 | 3.5, 3.4, 4.0 |
| Rows, [detector](differential-filter.md) (`rows`) | 8.7, 10.3, 8.1 | 16,100 | 1,070 | 2.4, 3.0, 3.3 |
| Hour-prefixed keys, detector | 7.7, 7.5, 7.8 | 6,400 | 730 | 3.0, 3.6, 3.7 |
| Segments with Zstandard −1, detector | 5.8, 5.5, 5.0 | 5,300 | 445 | 1.8, 1.5, 1.5 |
| The same with a rewritten script | 5.4, 6.2, 5.4 | 5,300 | 445 | 2.4, 2.6, 3.1 |
| **Segments with LZ4, detector** | 5.1, 5.3, 4.2 | 5,200 | 465 | 1.5, 1.3, 1.3 |

`bench undo --verbs 1560000 --passes 50 --preexisting-messages 200`:

| Variant | First round, s | Disk reads | MB read | Second round, µs per verb |
| --- | --- | --- | --- | --- |
| Rows, whole filter | 9.2, 11.2, 14.5 | 23,400 | 875 | 3.2, 2.6, 2.9 |
| Rows, detector | 8.5, 11.1, 11.8 | 23,600 | 880 | 2.5, 2.0, 2.2 |
| Hour-prefixed keys, detector | 10.8, 11.0, 11.8 | 14,500 | 755 to 1,545 | 2.4, 3.2, 2.8 |
| Segments with Zstandard −1, detector | 7.3, 5.7, 6.9 | 11,300 | 363 | 1.8, 1.4, 2.1 |
| The same with a rewritten script | 7.4, 8.3, 9.2 | 11,300 | 363 | 2.4, 1.5, 2.5 |
| **Segments with LZ4, detector** | 6.9, 6.1, 8.8 | 10,800 | 397 | 1.5, 1.0, 1.1 |

Segments win. Hour prefixes save seeks, but keep a JNI call per row and add a seek per hour, so they cost more CPU time than
the present keys. Their varying bytes in the second table suggest that a compaction was still running.

The warm replay is near its budget, and **a cold one is not**: the first round also needs 3.1 to 4.0 s on the compiler's
threads. A node pays the warm-up once for eight such shards. Cold disk and cold code were not measured apart.

## Choices within segments

- **No flush hook.** The plan was to seal a segment at each flush, and read newer verbs from the memtables. Instead the apply
  thread notes each verb's mailbox and previous position in a ring, and the builder reads those rows by key. That needs no
  coordination with RocksDB, and a commit's catch-up uses the same ring instead of a seek.
- **One writer.** New verbs, merges and rebuilds all copy a range of positions through the reader that a replay uses.
- **Fields are tagged, not stored in columns.** Each email whose verdict may change needs the whole script's fields, so
  most blocks of most columns would be read anyway. Columns were not built [until test results were stored](columnar-segments.md).
- **Subscriptions** cost the only seek of a mailbox without folders of its own, 3.5% of the warm profile. The replay now
  follows only the names that the window touches. The tables are from before that change.

## Cost

The realistic window takes 290 bytes per verb with Zstandard, and 4% more with LZ4 by the bytes read. While the loader
saturated one shard, the builder used 19 and 22 µs per verb with Zstandard, merges included: 9% and 11% of the storage
node's CPU time, at a low priority. That is more than I had guessed. At the peak rate of 1,700 replica verbs per second it
extrapolates to 4% of one core. A rebuild from the rows with LZ4 took 10 and 13 µs per verb in a new JVM.

## Roofline

Shares of a warm profile with Zstandard, on a busy machine, applied to its 1.55 µs. The limits are estimates.

| Stage | ns per verb | Limit | What the limit counts |
| --- | --- | --- | --- |
| Read, verify and decompress blocks | 430 | 160 | 430 bytes at 3 GB/s, and a copy |
| Detector, and the whole filter where it reports | 380 | 100 | Three fields of a fifth of the verbs, all of a fortieth |
| Outline and fast path | 130 | 50 | Ten fields and a hash lookup |
| Diverged verbs, descriptions and totals | 300 | 80 | One verb in ten |
| Open the mailbox | 180 | 20 | One get per 250 verbs |
| The rest | 130 | | |

Not built: skipping folder verbs and earlier cutovers, which still run through the rules although the verbs after them are
skipped again, and parsing only the diverged messages of a verb that names many.

## Body filters

The target of twice the speed was **missed**. 100,000 verbs with `--body-filter --html-bodies --body-bytes 72750`, 1.5 GB of
mail, on a 4-core VM; first round in seconds, and second in parentheses:

| Build | `:text` | Disk reads | `:raw` | Disk reads |
| --- | --- | --- | --- | --- |
| Blob files (`916fda11`, `plain`) | 6.5, 6.0, 5.9 (3.1, 3.7, 3.5) | 4,650 | 7.5, 7.5, 6.6 (3.1, 2.7, 2.7) | 8,250 |
| and quoted-printable decoded a word at a time (`b1a34fe3`, reverted) | 5.9, 5.6, 5.5 (3.5, 3.8, 3.7) | 4,700 | | |
| Body segments and replay segments (`be16ed13`) | 5.6, 5.2, 4.8 (2.9, 3.3, 3.5) | 2,550 | 8.8, 10.0, 9.4 (2.7, 2.8, 2.5) | 19,100 |

The `:text` profile is flat: 19% HTML, 18% Zstandard, 14% quoted-printable, 11% RocksDB and 3% the search itself. Cold `:raw`
became slower, apparently because attachments are read without read-ahead.
