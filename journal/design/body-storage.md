# Storing and replaying bodies

## Problem

A body filter with new keys must read every email of the window: 540 MB/s per 8-core node, from a cold cache, beside live
traffic. Bodies are also nearly all bytes that a node writes. The initial design put them in RocksDB's blob files and
left append-only segments as the alternative to compare.

All figures are from 8-core AMD EPYC VMs with 32 GiB, on shared hosts. Their virtual disk reads 3.1 to 3.7 GB/s with
`dd iflag=direct`, probably from the host's cache, and their kernel reads ahead 8 MiB.

## BlobDB against segments

[A later comparison](body-segments.md) reversed this decision. The benchmark below is in `a2d0826`.

`BodyStoreBenchmark` drives both layouts with the same bodies, one thread per shard. BlobDB is the product's `Database`.
`SegmentBodyStore` is a prototype: it appends LZ4 records with a CRC-32C, keeps their locations in RocksDB, syncs at each
checkpoint and rewrites segments that are half garbage. It has no rollback, crash truncation, snapshot isolation or
transfer to another replica, and it never ran in a cluster.

```sh
mvn -B -q -pl store -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath.txt
for phase in write replay churn; do
  sync; echo 3 > /proc/sys/vm/drop_caches
  java --enable-native-access=ALL-UNNAMED -Xms2g -Xmx2g -XX:+AlwaysPreTouch \
    -cp "store/target/test-classes:store/target/classes:$(cat store/target/classpath.txt)" \
    org.mailrewind.store.benchmark.BodyStoreBenchmark blob $phase /var/tmp/bodies 8 120000   # or: segment
done
```

`write` stores 8.7 GB in 8 shards. `replay` reads it mailbox by mailbox and compares every byte. `churn` stores as much
again while it deletes 70% of the old bodies at random, which leaves 1.14 bytes of compressed live data per byte of one
phase. The ranges cover three runs of each BlobDB version, and the six segment runs that alternated with them.

| | BlobDB, first version | BlobDB, now | Segments |
| --- | --- | --- | --- |
| Write, MB/s | 183–368 | 1,195–1,340 | 1,372–1,853 |
| Write, CPU µs per body | 286–539 | 229–261 | 142–178 |
| Of that, on the calling (apply) thread | 38–84 | 41–44 | 132–165 |
| Write, bytes written per byte | 0.99 | 0.88 | 0.88 |
| Cold replay, MB/s | 3,136–3,729 | 2,314–2,734 | 610–1,910 |
| Cold replay, CPU µs per body | 126–142 | 162–176 | 146–301 |
| Churn, bytes written per byte | 1.33 | 1.05–1.06 | 1.26 |
| Churn, bytes on disk afterwards | 1.22–1.25 | 1.55–1.64 | 1.26 |

The hosts were busier during the second series: the unchanged segment replay fell from 1,687–1,910 to 610–806 MB/s. So the
replay difference between the BlobDB versions, whose read paths are the same, is noise. Within each series BlobDB read 1.6
to 3.8 times as fast as segments.

**BlobDB stays.**

- A flush sorts its bodies by mailbox, so replay walks each blob file front to back and the kernel's read-ahead works.
  Segments are in arrival order, and replay reads them at random. Segments could win that back by running the filter in
  arrival order first and keeping the verdicts. That was not built.
- Segments write with about 30% less CPU, because they skip the memtable. But they compress and write on the apply
  thread, which every client of the shard waits for. At 600 bodies/s per node the saving is 0.05 cores.
- Segments would need their own crash, snapshot and transfer protocol, in the one place where a bug loses mail.

The churn rows compare thresholds more than layouts: either can trade writes for space.

## Two defaults that the comparison exposed

**One flush thread.** BlobDB first wrote 5 to 10 times slower than segments, at about 1.4 cores. RocksDB gives flushes a
quarter of `max_background_jobs`, in a pool that all databases share: one thread per node. With four it writes 1,195 to
1,340 MB/s. The cluster's bulk load did not get faster (141 s before; 175 s after, with `--passes 50`), so something else
limits that on these VMs. It was not profiled.

**Garbage collection without garbage.** An age cutoff of 0.1 makes every compaction rewrite the oldest tenth of the blob
files, even if nothing was deleted. The keys of all bodies fit one level, so every compaction touches every file. Now each
checkpoint sets the cutoff from the measured garbage (`BlobCollectionPolicy`). One shard, no deletions, one run each:

| Mail written | Bytes written per byte, before | After | CPU µs per body, before | After |
| --- | --- | --- | --- | --- |
| 4.4 GB | 1.32 | 0.88 | 367 | 376 |
| 8.7 GB | 1.43 | 0.88 | 605 | 380 |
| 17.5 GB | 1.53 | 0.88 | 629 | 373 |

I expected the first column to grow in proportion to the shard. It grows more slowly, probably because at this write rate
one compaction thread is always busy, so compactions become rarer as they become longer. The new policy costs space: 36
to 44% above the live data after the churn, against 7 to 10%.

## Replay's roofline

From a CPU profile of one node during a body undo of 5.6 GB of mail (the total includes live traffic):

| Stage | Core-seconds per GB of mail | Note |
| --- | --- | --- |
| Blob checksum | 0.43 | 2 GB/s of stored bytes per core: the speed of a CRC-32C without the processor's instruction |
| Read system calls | 0.39 | Page allocation and the copy from the page cache |
| LZ4 | 0.09 | |
| Index lookups and the copy to the heap | 0.20 | |
| MIME boundaries | 0.13 | |
| Header rules, key search, history, diff | 0.46 | |
| Total | 1.70 | 590 MB/s per core, 4.7 GB/s on 8 idle cores |

The disk allows 3.5 GB/s of mail. Live traffic with 75 KB emails and the VMs' network tunnel take 3 to 5 cores, which
leaves 1.8 to 2.9 GB/s. While all workers are busy, a node reads 1.2 to 2.1 GB/s from the disk, or 1.4 to 2.4 GB/s of mail.

| Change or guess | Result |
| --- | --- |
| Read each body into a reused buffer, behind the header that replay already has (`EmailReader`) | Worker CPU fell from 2.5 to 1.7 core-seconds per GB. That is one profile each, on different data. The first profile put the removed allocations and copy at a ninth of the workers' time, so part of the gain is noise. |
| Guess: replay needs prefetch or more reads in flight | Wrong on this disk. Eight workers and the kernel's read-ahead leave 3 to 10% I/O wait, and about 20% in the last second. Nothing was built. A disk with a high latency and no read-ahead would need it. |
| Guess: the first run's 20.8 s (224 MB/s) was the cold cache | Wrong. The node had just restarted, the JIT compiler took 29% of the JVM's CPU time, and the low-priority workers got what was left. The same build took 11.4 s in the next run, with the cache dropped again. |
| The benchmark wrote each mailbox's history in 4 visits | That put a dozen of a mailbox's bodies side by side, which real arrival order does not. `--passes 50` scatters them, and the published figures use it. |
| Idle I/O class for the workers (`ionice -c 3`, by hand) | Client p99 was 150 ms in two runs against 252 to 420 ms in the three before. The runs did not alternate, and the latency before the undo fell too, so this shows nothing. Not adopted. |
| Direct reads | Not tried. RocksDB sets them per database, so history and header scans would lose the kernel's read-ahead. |

## Read-ahead decides what clients feel

On the fast disk, replay is limited by CPU, where the workers' low priority protects clients. With the disk capped at
420 MB/s, replay saturates it either way, and nothing throttles reads. What then delays the log's fsync is the number of
bytes queued ahead of it. Three undos each, with a quarter of the usual deliveries:

| `read_ahead_kb` | Mail per node, end to end | Client p99 | Slowest write |
| --- | --- | --- | --- |
| 8,192, the VM image's | 332–365 MB/s | 885–2,753 ms | 3,425 ms |
| 128, the Linux default | 328–357 MB/s | 79–135 ms | 267 ms |

The operations page therefore asks for the default. The product neither checks nor sets it. On the uncapped disk the small
read-ahead costs speed: 440 to 533 MB/s end to end against 632 to 667, with a p99 of 90 to 104 ms against 252 to 420.
Those two series differ in build and time as well. The BlobDB comparison and the roofline above used the large read-ahead,
so BlobDB's lead in replay is probably smaller with the default. Explicit, bounded prefetch of the next bodies could give
both the speed and the latency, and is the next thing to try.

## Storing attachments apart

After the leader began to [compress bodies with Zstandard](serving-speed.md), the undo on VMs gave 397 to 609 MB/s and was
limited by its cores. Decompression was 40% of replay and RocksDB's blob checksum 18%. The first plan was to make each
cheaper:

| Option | Why not |
| --- | --- |
| Return to LZ4 | It gains at most 40%, and the log, the network and the disk carry 28% more bytes. |
| Our own CRC-32C, with `verify_checksums` off | The library has no `crc32` instruction (`objdump`), so this would gain about a sixth. But the option also covers table blocks, which RocksDB would then parse unverified. |
| Bodies in table files, whose checksum is fast | Every compaction would rewrite them. |

None was built. All these stages work per byte, and 70% of the bytes are base64 attachments, which `body :text` never
searches. So the leader now cuts runs of base64 lines out of each body and stores them decoded in a family of their own
([the format](../../docs/design/storage.md#layout)).

- **Packing knows no MIME.** It looks only for lines that decode and encode to themselves. So no parser bug can change a
  stored byte, and it works on the chunks of large mail, which hold a fifth of the bytes and had not been compressed.
- **The filter decides what it needs.** It parses the email without the runs, and reads them after all unless each lies in
  a leaf part that it does not search. Text in base64 is therefore still found.
- **A family, not a key tag.** Under one mailbox prefix both kinds of row would share blob files, and read-ahead would
  fetch the attachments anyway. The price is two more files per flush, and a second point read for a FETCH.
- Every byte that is read is still verified. The scrub finds damage in attachments that nobody reads.

The gain depends on the mail. The generator has 70% attachments; mail that is all text gains nothing. `:raw` reads every
byte, and so shows the worst case for this mail.

### Replay

`StoredReplayBenchmark` on 0.91 GB of mail, [as before](replay-cost.md#bodies), on a 32-core VM with a load average near 60.
Three alternating processes each. The first round includes the JVM's warm-up, and its files were evicted with
`dd iflag=nocache count=0`. Every run found the same 1,349 changes.

| Test | Build | Core-seconds per GB, third round | First round | Read from disk, MB |
| --- | --- | --- | --- | --- |
| `:text` | `f30b054` | 2.93, 2.40, 2.41 | 3.70, 3.75, 4.50 | 645 |
| `:text` | `b04df09` | 1.06, 0.78, 0.78 | 1.73, 1.76, 1.78 | 148 |
| `:raw` | `f30b054` | 3.11, 3.11, 2.64 | 3.62, 3.85, 4.93 | 645 |
| `:raw` | `b04df09` | 1.43, 1.34, 1.68 | 2.30, 3.30, 3.69 | 595 |

Each change by itself, as the best round of each process. The machine's load differed between rows.

| Change | Test | Before | After |
| --- | --- | --- | --- |
| Attachments apart | `:text` | 2.02 | 0.73, 0.90 |
| The same; the builds did not alternate | `:raw` | 1.84, 1.84, 1.88 | 1.57, 1.80 |
| Sample every eighth byte if all keys have 13 | `:text` | 0.65, 0.61, 0.57 | 0.57, 0.53, 0.55 |
| Encode runs in blocks of 2 KiB from a reused buffer, which allocates 70% less | `:raw` | 1.80, 2.22, 1.99 | 1.83, 1.61, 1.70 |
| No MIME parse for `:raw`; it had 6% of a profile, which is within the noise | `:raw` | 1.83, 1.61, 1.70 | 1.44, 1.37, 1.96 |
| Reverted: search for a hyphen in blocks of 2 KiB without an early exit | `:text` | 0.57, 0.53, 0.55 | 0.55, 0.51, 0.50 |

The last one gains only because the generator's text has no hyphen.

### A whole undo

Three storage nodes with 6 shards and a front-end shared four cores, with a sixth of the VM run's traffic: `--verbs 120000`
(1.9 GB of mail), `--imap-rate 375 --delivery-rate 100`. The files were evicted before each undo. Three clusters per build;
the later build also has other changes to serving and to the commit's budget. No mailbox was wrong.

| | `f30b054` | `b04df09` |
| --- | --- | --- |
| First undo, s | 10.1, 7.3, 12.3 | 5.7, 5.6, 8.4 |
| Second undo, s | 5.8, 6.7, 7.8 | 3.4, 4.6, 5.0 |
| Its workers' core-seconds | 8.6, 8.7, 9.4 | 2.9, 3.4, 3.7 |
| Its client p99, ms | 95, 98, 91 | 88, 90, 172 |

**The latency did not improve.** This setup overstates it: `cluster up` gives each node its own session, and with the
kernel's autogroups a nice value counts only within a session. With all nodes in one session, warm undos had a p99 of 23
to 48 ms instead of 52 to 86. The first undo of those processes still had 128 ms; the compiler takes a third of the CPU
time during a first undo.

A 10 ms scheduler slice for the workers (`sched_setattr`) then cut the rise of the median latency by 15 to 55% in four
pairs of runs, but the p99 was 19 to 49 ms. `SCHED_IDLE` gave 21 to 68 ms. Neither was adopted.

### Deliveries

I expected packing to be cheaper than compressing the whole body. It is not: 1.45 to 1.51 core-seconds per GB against 1.43
to 1.93. Zstandard is still two thirds of it, mostly on the text, and checking the digits is a sixth. The result is 0.635
of the mail instead of 0.709, for the network, the log and the blob files.

| 32 KB deliveries/s on four cores, 6 s each | `f30b054` | With packing only |
| --- | --- | --- |
| First pass | 790, 811, 967 | 740, 771, 882 |
| Third pass | 2,074, 2,461, 2,383 | 2,123, 2,470, 2,386 |

So the warm rate is unchanged, and the first pass is 5 to 9% slower. The other wrong guess was that large live mail is
expensive because of its bytes. At the undo's traffic, packing, copies into RocksDB, log writes and flushes together are
about a tenth of the CPU time; the rest is the cost per request of RPC, syncs and thread switches. At saturation a quarter
is `write` and `pwrite`, mostly the kernel's clearing of new cache pages. Direct I/O for flushes would avoid that part, but
an undo would then find no recent mail in the cache. It was not tried.

### Final profile

The shares of one profile each, applied to that process's warm rounds. The limits are estimates for an idle core. Per byte
of mail, the text is 0.3 bytes; the rows read are 0.15 bytes for `:text` and 0.64 for `:raw`.

| Stage, core-seconds per GB of mail | `:text` | Limit | `:raw` | Limit | The limit assumes |
| --- | --- | --- | --- | --- | --- |
| Zstandard | 0.22 | 0.20 | 0.22 | 0.20 | 1.5 GB/s of output |
| Blob checksum | 0.10 | 0.01 | 0.44 | 0.03 | 20 GB/s with the processor's instruction |
| Copy from the page cache | 0.02 | 0.02 | 0.12 | 0.06 | 10 GB/s |
| Seeks, and copies to the heap | 0.05 | 0.03 | 0.11 | 0.09 | 1 µs per row and one copy |
| Encoding base64 | 0 | 0 | 0.06 | 0.04 | 20 GB/s within the cache |
| MIME structure | 0.07 | 0.02 | 0.01 | 0 | A vector search at 20 GB/s |
| Key search | 0.05 | 0.03 | 0.14 | 0.10 | 10 GB/s |
| Reading headers, and header rules | 0.07 | 0.03 | 0.08 | 0.03 | [Replay's roofline](replay-cost.md#roofline) |
| History and diff | 0.10 | 0.02 | 0.10 | 0.02 | The same |
| Total | 0.69 | 0.36 | 1.28 | 0.57 | |

The goal of 540 MB/s now takes 0.4 warm cores of a node, or 0.7 with `:raw`. The largest gap is the checksum, which needs
RocksDB built with SSE 4.2.
