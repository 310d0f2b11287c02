# The cost of replaying a mailbox

## Problem

A full-size undo spent 6.8 µs of CPU per verb on replay, and allocated 3.3 KB per verb, which drove the collector. A
second undo of a window also read a header for every change at the commit.

## Method

`StoredReplayBenchmark` (test sources of `shard`) replays a stopped replica's database on one thread, with a new view for
every 4,096 verbs as the product does. The files are in the page cache; history and headers bypass the block cache. It
prints a checksum of all diffs, totals and subjects, which was the same for every build below.

```sh
bin/mailrewind cluster up --cluster c --shards 1 --frontends 1 --set storage.memory=8GiB
bin/mailrewind bench undo --cluster c --record record.bin --verb-api --phase load --verbs 1500000
bin/mailrewind cluster down --cluster c
bin/mailrewind bench export --mailboxes 1 setup
cp -r c/data/storage1/shards/shard-0 copy
java --enable-native-access=ALL-UNNAMED -Xms1g -Xmx1g -XX:+AlwaysPreTouch -XX:+UseCompactObjectHeaders \
  -XX:FreqInlineSize=80 -XX:MaxInlineLevel=8 -XX:InlineSmallCode=1000 -cp 'shard/target/test-classes:cli/target/lib/*' \
  org.mailrewind.shard.undo.StoredReplayBenchmark copy setup/repaired.sieve 2
```

That is one full-size shard: 1.5 million verbs in 6,000 mailboxes. RocksDB compacted the copy when it first opened, to two
levels of headers and one of history, so a running node has more sorted runs to merge. The machine is a 32-core AMD EPYC
VM that had a load average of 60 to 200, so CPU times vary by a third between runs. The builds ran alternately.

## Changes

Each row adds to the one above. Three processes each; the first round includes the JVM's warm-up.

| Build | Second round, ns per verb | First round | Allocated bytes per verb |
| --- | --- | --- | --- |
| Before (`521109c`) | 4,699, 4,624, 5,490 | 4,690, 5,385, 7,397 | 3,270 |
| Record outline, reused iterators and buffers | 3,167, 3,755, 3,066 | 4,031, 4,700, 4,543 | 1,395 |
| Header index in the filter | 2,770, 3,474, 3,203 | 4,419, 4,506, 4,456 | 830 |
| Smaller cached replays; no scan for the permanent folders | 2,885, 3,219, 3,213 | 3,889, 3,998, 4,867 | 800 |
| LZ4 instead of ZSTD at the bottom level | 2,324, 2,574, 2,622 | 3,426, 4,164, 4,470 | 800 |

- **Record outline.** Protobuf parsing was 22% of the profile, although most verbs need only their message ids and folder
  names to show that both timelines agree. `RecordOutline` reads those from the serialized row. Outline and remaining
  parsing are now 15% of half the total. The stored format is unchanged.
- **Reused iterators.** Without the block cache, each mailbox's seek decompressed a block that its neighbour had just
  decompressed. A bulk view keeps one iterator per family and changes its bound. Seeks fell from 11% to 4% of the profile.
  This and the outline were timed only together.
- **Header index.** I expected it to halve the filter's time. It removed 2.8 KB of allocation per email, but its gain in
  time is within the noise: the time goes to scanning bytes and to branches, in many small places.
- **LZ4** costs disk space: 930 instead of 690 bytes per header of 2,250, and 49 instead of 38 per history row.
- **Cached replays** take 3,450 instead of 5,700 bytes per mailbox. Only a staged cutover keeps its change records, sets
  of system flags are shared, and hash tables start empty.
- **Subjects in a later undo.** Replay kept a subject only if the verdict differed from the recorded one, but a second undo
  mostly returns to the recorded verdict. It now reads the earlier cutovers first, and keeps their emails' subjects too.
  The commit's diff and subjects fell from 76 to 1.5 µs per change, or by 1.6 µs per verb (one run each).

In a new JVM, the first round spent 0.6 s in the interpreter and in C1 code, and the compiler threads used 5 s, start-up
included. A node has 12.5 million verbs and has already compiled the filter, so no warm-up was built.

## Roofline

The shares of one profile, applied to 2.5 µs. The limits are estimates for an idle core, from 3 GB/s of LZ4 output,
10 GB/s for a copy or a byte search, and 100 ns for a step of a RocksDB iterator through JNI.

| Stage | ns per verb | Limit | What the limit counts |
| --- | --- | --- | --- |
| Open the mailbox | 200 | 40 | One get and one seek per 250 verbs |
| Scan the history | 390 | 150 | One step and 130 decompressed bytes |
| Read headers | 390 | 250 | A fifth of 2,250 bytes: read, decompress, copy |
| Filter | 810 | 200 | The same bytes: find lines, unfold and search half of them, 20 tests |
| Outline, and parse deliveries and diverged verbs | 380 | 100 | About 15 fields |
| Apply the rules | 230 | 50 | Three hash lookups |
| Diff, totals and the rest | 120 | 20 | One change per 46 verbs |
| Total | 2,500 | 810 | |

The filter is furthest from its limit in absolute terms. Not built: decoding `Deliver` by hand (5% of the profile), and
taking the subject from the filter's index (only 13% of deliveries need one).

## Bodies

The same benchmark on `--verbs 60000 --passes 50 --body-filter --body-bytes 72750`: 0.9 GB of mail, in the page cache.
Third round of three processes each.

| Build | Body format | Core-seconds per GB of mail | Allocated bytes per verb |
| --- | --- | --- | --- |
| Before | Blob LZ4 | 2.51, 2.07, 1.83 | 6,240 |
| Bodies through the view's iterator, wider search for boundaries, and the changes above | Blob LZ4 | 1.76, 1.73, 1.77 | 3,700 |
| The same | [Zstandard](serving-speed.md) | 2.97, 3.09, 2.58 | 12,670 |
| and one reused buffer for the frames | Zstandard | 2.71, 2.86, 2.19 | 5,240 |

**With that format, the body filter cost more CPU than before**: Zstandard was adopted for serving at the same time,
and decompressing it is 40% of the profile. In return the database is 23% smaller, and so are the reads from the disk.
[Storing attachments apart](body-storage.md#storing-attachments-apart) later cut the cost to a third.

RocksDB's blob checksum is another 18% (37% with LZ4), because its Java build does not use the processor's CRC instruction.
A checksum of our own would be several times faster, but `verify_checksums` also covers the table blocks on the way to the
blob, and RocksDB would parse those unverified. Not built.

### Overlapping the disk with the filter

The plan was to prefetch bodies on helper threads. First I counted how often workers wait. The LZ4 database was on a loop
device with direct I/O and 128 KiB of read-ahead, and was evicted from the page cache before each of two runs. Elapsed
times mean little on the loaded machine; the blocked time excludes waiting for a core.

| Workers on the shard | Voluntary context switches | Blocked, s | CPU, s | Disk reads |
| --- | --- | --- | --- | --- |
| 1 | 1,057, 1,094 | 0.45, 0.41 | 2.50, 2.18 | 4,700 |
| 8, alternate mailboxes | 4,046, 4,106 | 2.79, 2.46 | 3.15, 2.67 | 7,350 |
| 8, runs of 16 mailboxes | 3,939, 3,997 | 2.19, 2.31 | 2.90, 2.75 | 7,470 |
| 24, alternate mailboxes | 5,144, 5,009 | 3.38, 4.67 | 2.96, 3.07 | 8,290 |

One worker reads each blob file front to back, and the kernel's read-ahead already hides most of the disk. Several workers
share the file's one read-ahead state and defeat it, even with runs of adjacent mailboxes. The executor's FIFO queue produced
just that, because each shard queued a batch for every worker at once. `ReplayBatchQueue` now gives a free worker to the
shard with the fewest. That needs no prefetch code and adds no reads to the queue that the log's fsync shares. It should
help header filters too: with 8 workers, alternate mailboxes took 11 to 14% more CPU time than runs of them.

The effect of that queue on a cluster was not measured by itself. A node with fewer replaying shards than workers, or a
follower's tasks, still put several workers on one shard.

## The compiler during a short undo

`bench/compare-dovecot undo mailrewind` undoes a million verbs on four cores, in processes that have never replayed. One
run of `f30b054` took 8.6 s: 0.5 s to start, 3.1 s to replay and 5.0 s to commit. Of its 27.5 core-seconds, the compilers
took 10.3 and replay 4.3. Each storage node compiles the same code. In another run, C2 compiled 1,580 units in 7 s. A third
of its time went to methods that it had compiled before, a quarter to Protobuf's code, and at most 4% to any one method.

| Attempt | Result |
| --- | --- |
| All four `Tier4` thresholds 10 times higher | 6.1 s against 8.6 s in the first pair of runs, then 11.8 against 9.1 and 10.4 against 8.5. C2's time halves, but all other code stays longer in its slower, profiling form. The first pair was probably the machine's load. |
| No inlining of Protobuf's read, write and build methods | In `StoredReplayBenchmark`, C2 took 2.4 to 2.6 s against 2.1 to 2.4 s. |
| `MaxInlineLevel=4`; less loop unrolling | 2.3 to 2.8 s; 2.4 s |
| `InlineSmallCode=400` | 1.9 to 2.1 s, but the process's CPU time did not fall. |

None was adopted.
