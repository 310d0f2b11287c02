# Bodies in segment files

## Problem

[BlobDB was chosen](body-storage.md) with a few GB per node. The real cluster has 4.5 TB, and there two properties hurt:

- BlobDB collects its oldest files, while the garbage is in the newest.
- Each replica flushes at its own times, so no two have the same files. A replica that had missed five minutes, or had one
  damaged block, copied 190 GB.

## Design

A value of 2 KiB or more is appended to a file at an offset that replicated rows decide, and compaction is a log command
([the rules](../../docs/design/storage.md#segment-files)). This happens below `Rows`, so the scrub, the comparison of replicas and
the tables did not change.

| Question | Choice | Rejected |
| --- | --- | --- |
| Flushed rows must not point to unsynced bytes | RocksDB's flush listener syncs first | Checking the tail at a start: a power loss could then cost a rebuild. |
| A checkpoint's files must not change, but four grow | It declares a prefix, whose CRC is extended from the last checkpoint's | Copying them writes up to 4 GiB per checkpoint. Sealing them makes replicas differ. |
| Finding a file's live values | A row per value, keyed by its location | Scanning the pointers would read every blob of 0.1.0. |
| Bytes beyond the rows after a crash | They stay, and the log overwrites them | Truncation could cut a checkpoint's hard link. |
| Descriptors | Each read opens its file | A cache needs a limit, and an interrupt closes a shared channel. |
| Erasure | Compact a file a week after its first deletion | Punching holes changes the checkpoint's files. |

The last row has a price. A kept body is rewritten about once if old mail stays. If users delete old mail all over the
shard, most files are rewritten every week, as in 0.1.0. A key per body, erased with its row, would end that.

## Space and files

`ChurnBenchmark` stores old mail, then four times as much new mail, of which it deletes 90%. Space includes the
checkpoint's links. It compacts without the leader's rate limit. One run each.

```sh
mvn -B -q -pl store -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath.txt
java --enable-native-access=ALL-UNNAMED -cp "store/target/test-classes:store/target/classes:$(cat store/target/classpath.txt)" \
  org.mailrewind.store.kv.ChurnBenchmark segment "$(mktemp -d)" 2000    # or: blob
```

| With 200 MB; 2,000 MB of old mail | Peak space ÷ live data | Bytes written per byte | Files |
| --- | --- | --- | --- |
| BlobDB | 1.92; 2.05 | 2.02; 2.05 | 141; 166 |
| BlobDB with time-ordered keys ([patch](../patches/time-ordered-blobs.patch) against `a02fdfc0`) | 1.51; 3.37 | 5.30; 4.43 | 173; 250 |
| **Segments** | 1.12; 1.12 | 1.15; 1.12 | 81; 155 |

The time-ordered variant is an untuned prototype that never ran in a cluster. A manual compaction takes whole table files,
which is probably why it rewrites so much. Tuning would not make its files equal between replicas.

By extrapolation, a replica of 190 GB has 340 segments, and a node 8,200 besides its table files. A quiet shard adds none
by time alone.

A download used to rewrite its listing after each file: 226 s for 20,000 tiny ones. It now takes 3.7 s for 2,000 and
27.5 s for 20,000, in one process on a busy machine (`-Dtest='CheckpointDownloadTest#fetchesEach*' -Dfiles=20000`).

## On a cluster

Two clusters, A and B, each had three storage VMs and a front-end VM of 4 cores, 6 shards and 128 KiB of read-ahead. The
builds changed places between series; they also differ in a few unrelated commits. The page cache was dropped about 12 s
before each undo.

```sh
mailrewind bench undo --cluster client.yaml --record record.bin --verb-api --secret-file secret --phase load \
  --verbs 400000 --passes 50 --body-filter --body-bytes 72750 --concurrency 256
mailrewind bench undo --cluster client.yaml --record record.bin --verb-api --secret-file secret --phase undo \
  --undos 3 --warmup-seconds 20
```

| | Load, s | Three body-filter undos, s | Delivery p99 before the last two, ms |
| --- | --- | --- | --- |
| BlobDB on A | 93.5 | 8.65, 4.85, 4.17 | 43, 41 |
| BlobDB on B | 85.3 | 6.96, 4.64, 4.28 | 39, 37 |
| Segments on B | 107.0 | 7.56, 5.29, 4.80 | 50, 56 |
| Segments on A | 79.0 | 5.94, 4.42, 3.57 | 40, 37 |

**Neither is faster beyond the noise.** I had expected a gain from the processor's CRC instruction, which RocksDB's build
lacks.

The last run reported 5 wrong mailboxes. A generator of the previous series was still running during the first 7 s of its
load, and each case is an early message that the undo rescued or that was read without the new generator's knowledge.
A third series was void, with hundreds of wrong mailboxes, because my script started two generators at once. A new load
with one generator, an outage and two undos then had no wrong mailbox.

Segments hold bodies in the order of arrival, so a replay loads each 1 MiB block that it touches. When replicas share a
shard's replay, each reads all of that shard's text: one node read 900 MB per undo, against 400 with BlobDB.
That series was to measure this read-ahead by itself, so its gain is unknown.

Attachments have no read-ahead, which makes a cold `:raw` replay slower than with BlobDB. `body-read-ahead.patch`, against
7b21a996, loads a block at its second value. It cut one thread's replay of 1.2 GB of mail from 16,500 disk reads to 3,600,
and from 5.3–7.6 s to 4.0–6.4 s (eight alternating pairs on four VMs). `:text` stayed at 2,450 reads. It was finished after
the release's fault checks had begun, so it is not part of the release.

Segments are not why 4 KB deliveries are slower than in 0.1.0. On four VMs, 0.1.0 made 1,965 to 2,540 per second at a p99 of
29 to 40 ms, this code 1,816 to 2,101 at 42 to 48 ms, and this code without segments 1,627 to 1,968 at 44 to 51 ms. The
cause was not found.

### Refilling and returning

Both ran under 750 IMAP commands and 200 deliveries per second, once each. Two plain TCP streams into the node reached
233 MB/s, and `dd oflag=dsync` 208 to 226 MB/s. Client p99 was about 30 ms without a copy.

| Refilling 5.4 GB | MB/s | Client p99, ms |
| --- | --- | --- |
| No rate limit | 175 | 88 |
| A rate that follows the log's sync time ([patch](../patches/adaptive-transfer-rate.patch) against `a02fdfc0`) | 115 | 91 |

The goal was 80% of the hardware with a p99 within 1.3 times. The first row is near the rate, and **no row meets the
latency**. The adaptive rate gained nothing and was dropped: the copy also fills the network, whose tunnel uses the same four
cores, and sync times do not show that. The figures include the cold JVM of the refilled node.

A node that returned after 50 s, with `storage.log_size: 8MiB` to force a download, had missed about 750 MB by the time it
was current. It fetched 800 MB with segments and 1,400 MB with BlobDB. That flatters BlobDB: the node had just been
refilled, so it still shared blob files with some leaders. A node that had never been refilled fetched 490 MB with
segments, having missed about 410.

Table files still differ between replicas, and a download or a discard fetches all of them. That is why a leader keeps
the log for an absent follower up to 1/16 of the shard: 12 GB at full size, where an hour at peak is 6.7 GB.

## Checks

- `BodySegmentTest` applies one log to two databases, one of which batches differently, reinstalls checkpoints and loses its
  unflushed bytes. The files must be identical.
- `fault-tests/run suite` passed twice, and a campaign of 32 faults once. Their retention is too long for much compaction.
- A local cluster with a retention of one minute got 600 emails for four recipients on two shards, and stored each twice.
  After 90% were deleted, a node was killed every 5 s for 70 s. All replicas ended with the same two files, which held only
  the kept mail, and no file had a deleted attachment 216 s after the deletion. Two blocks that were then zeroed and read
  were repaired by fetching 40 and 113 KB.
