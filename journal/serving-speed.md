# Serving speed on four cores

## Problem

The goal is twice Dovecot's deliveries and IMAP commands, with three replicas and a front-end on the same four cores. The
first comparison (3 shards, 40 s of warm-up) gave 2,293 against 991 deliveries/s at 4 KB, 1,025 against 887 at 32 KB, and
7,946 against 13,418 IMAP commands/s. The current figures are in `docs/serving-performance.md`.

## The compiler was the first bottleneck

The guess was Raft's context switches. A profile taken 50 to 80 s after the start had 35 to 58% of all CPU time in the C2
compiler, because four JVMs compile the same large inlined trees. An undo meets the same problem at any time: its replay
code has not run before.

`-XX:FreqInlineSize=80 -XX:MaxInlineLevel=8 -XX:InlineSmallCode=1000` makes the compilation units small. No other values
were tried. IMAP commands/s, with the variants side by side on four cores each of a 32-core machine:

| Variant | Pass 1 | Mean of passes 2 to 5 |
| --- | --- | --- |
| Default inlining, row cache | 4,308 | 13,180 |
| Limited inlining, row cache (two clusters) | 7,336; 7,584 | 12,590; 12,790 |
| Limited inlining, no row cache (two clusters) | 6,853; 6,935 | 11,930; 11,580 |

The first undo of 600,000 verbs, in both orders on two machines:

| Machine | Default inlining | Limited | Clients' p99 |
| --- | --- | --- | --- |
| 1 | 15.7 s | 10.3 s | 152 to 119 ms |
| 2 | 12.5 s | 5.5 s | 134 to 61 ms |

The limit stays. It costs 4% of the warm rate here, and 12% in an earlier run of three passes without the cache. An
operator can override it in `MAILREWIND_NODE_JAVA_OPTIONS`.

## Row cache

Once warm, the largest leaf was the memtable's skip-list search, at 16% of CPU: every command reads its mailbox's head
and a folder, past all of their older versions. `RowCache` keeps the latest values in one array, and the search fell to
4%. The gain is 8% (the table above), where single passes vary by 15%.

An earlier cache gained nothing (`store-layout.md`). That one served only the apply thread, in a benchmark that visits
6,000 mailboxes in turn. This one also serves snapshots, and sessions send several commands to one mailbox. With 128
active mailboxes the benchmark favours it; its gain on thousands of active mailboxes per shard was not measured.

## What did not help

Each ran once or twice beside its baseline, and stayed within the variation between passes.

| Change | IMAP commands/s in pass 3 | Baseline |
| --- | --- | --- |
| Transparent huge pages for the heap and for `malloc` | 14,035 | 14,348 |
| The same, and `ActiveProcessorCount=1` | 16,831, then 13,682 | 14,035 |
| `ActiveProcessorCount=1` and one entry in flight | 9,820 | 9,823 |
| `SCHED_BATCH` | 9,680 | 9,823 |
| The parallel collector, Netty's pooled allocator and no leak detection | 9,637 | 9,823 |

C1 alone needs no warm-up, and stayed near 6,000/s on a machine of its own. `HEADER.FIELDS` now skips fields by the
length of their names; that code had 4% of the CPU time during listings, and the gain was not measured by itself.

## Roofline

A warm IMAP command costs about 300 µs of CPU over the four processes, and the profile is flat:

| Threads | Share |
| --- | --- |
| Applying, on three replicas | 21% |
| Reads on the leader | 16% |
| Compaction | 15% |
| RPC | 17% |
| IMAP sessions and their sockets | 24% |
| Raft's log and replication | 7% |

The store's three rows alone are 155 µs, or 26,000 commands/s on four cores, which is the goal. So free messaging would
only just reach it, and a new consensus core could not gain more than a quarter. The next steps are fewer RocksDB rows per
verb and cheaper compaction. During sustained deliveries, compaction took 15 to 45% of the CPU, much of it in ZSTD; that
trades against disk space and was left alone.

At 32 KB the disk wrote 182 MB/s for 1,025 deliveries/s, which is all that `dd` gets from it. Only storing a body once
per replica, instead of in the log and in a blob file, would halve that.

## Commands by mailbox size

| Gap, at 1,000 messages | Cause | After, at 10,000 messages |
| --- | --- | --- |
| `mailbox export`: 11.4 s | One request and one sync at a time | 8.4 s, with 32 in flight |
| `message trace`: 5.9 s | A verb of 500 messages was described once for each of them | 2.9 s |

The two columns are from different machines.

`DELETE` of a folder took 26 µs per message at 10,000 messages and 326 µs at 1 million: each page scanned from UID 1,
over the tombstones of the earlier pages. Starting at the first UID of the bitmap gave 23 µs at 300,000.

## Measuring

- The IMAP mix changes once a session has listed its whole INBOX: it then lists the mail that it archived, and the rate
  falls by 40%. A long warm-up therefore measures another workload than a short one. Warm-up uses other mailboxes.
- `write_bytes` in `/proc/PID/io` gave 10 KB per verb and replica, several times what the device wrote. The write
  amplification comes from `/proc/diskstats`.
- Dovecot with `imap_hibernate_timeout = 1s` took 422 KiB per idle connection, probably because the reused processes
  stay. A fair figure for hibernation needs another configuration, so none is published.
