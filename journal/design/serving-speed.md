# Serving speed on four cores

## Problem

The goal is twice Dovecot's deliveries and IMAP commands, with three replicas and a front-end on the same four cores. The
first comparison (3 shards, 40 s of warm-up) gave 2,293 against 991 deliveries/s at 4 KB, 1,025 against 887 at 32 KB, and
7,946 against 13,418 IMAP commands/s. The current figures are in `docs/reference/serving-performance.md`.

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

## Roofline after the first round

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

## Second round

The machine had 32 virtual cores at a load average of up to 100, and no cycle counter. The unchanged code served 6,000 to
9,000 IMAP commands/s there, half its rate on the idle machine, beside Dovecot's 8,061. Passes varied by 15 to 30%, which
is more than most changes gain. So each gain below is the share of all four processes' CPU samples (async-profiler) that
the code had before and after, from one profile each.

| Change | Before | After | Workload |
| --- | --- | --- | --- |
| The shard selects header fields for `HEADER.FIELDS` and `ENVELOPE`. A listing had sent 2 KB per message to keep 100 bytes. | 7.5% for the frames, copies and the front-end's collector | 1.7% | IMAP |
| A flag in the folder's row spares SELECT the iterator over keywords | 2.0% | under 0.3% | IMAP |
| A fetch beyond UIDNEXT creates no iterator | 2.3% for all message scans | 0.3 to 0.8% | IMAP |
| A write's folder changes are read on the apply thread, from the write buffer | 1.9%, and a thread switch per write | under 0.5% | IMAP |
| One mail event loop per three cores | 12.4% | 10.4 and 12.5% | IMAP |
| A client's read waits for the quorum only, not for the apply thread | | no CPU; latency not measured by itself | IMAP |
| The leader compresses a body once, with Zstandard | 13.0% for flushes | 9.5%, and 7.2% to compress | 32 KB |

The first three together gave 4,834, 9,374 and 6,740 commands/s against 4,706, 8,992 and 7,908, side by side: nothing
that shows through the noise. In the last pass, compaction with ZSTD took 20% of the CPU. History and headers now use LZ4
at every level, for replay's sake too, and Raft's rounds became cheaper at the same time. With all of that the same
machine served 9,500 to 15,700 commands/s once warm.

### Compressing bodies before the log

It gains no CPU: 1,960 and 1,782 deliveries/s against 1,569 and 2,018. It was kept for the disk, which limited the first
round. A 32 KB email takes 23.1 KB in the blob files instead of 29.5 KB, and the log and the network carry the same
compressed bytes. The price is paid by an undo with a body filter: 2.2 to 2.9 core-seconds per GB instead of 1.75, for 23%
fewer bytes read. That undo is bound by the disk on the machines of the main job. Creating a compression context per call
took 1.1 of the 7.2 points, so contexts are now reused.

### What did not help

| Change | Result |
| --- | --- |
| Transparent huge pages for the heap | +17%, +20% and -7% in three passes side by side, and it was committed. With the two sets of cores swapped it gave -10%, -8% and +5% (that run also had two carrier threads), so the gain probably belonged to the cores. Reverted. |
| Huge pages for `malloc` (`hugetlb=1`, `top_pad` of 64 MiB) | +26% and +6%; swapped, +13%, +3% and -6%. The resident set grew by a fifth. |
| Followers commit to RocksDB every 100 ms | Written and dropped unmeasured: followers now apply in batches anyway. |
| One carrier thread for the sessions | 12% of the CPU instead of 17%, but one large `BODYSTRUCTURE` would stall every session. |
| Accepting a recipient without confirming the leader | Not built: a deposed leader could accept mail for a deleted mailbox. |

Switching a setting every second within one run removes most of the noise. Over nine seconds each:

| Partial entries in flight | Commands/s | µs of CPU per command | Syncs/s |
| --- | --- | --- | --- |
| 1 | 12,593 | 258 | 198 |
| 2 (kept) | 11,033, with a stall; 12,310 without it | 271 | 314 |
| 4 | 12,269 | 261 | 463 |
| 32 | 11,750 | 285 | 659 |
| 2, with `SCHED_BATCH` | 13,084 | 242 | 340 |

One entry would add a round trip to writes on a real network. `SCHED_BATCH` stops a woken request thread from preempting
a replay worker, which an undo relies on; that cost was not measured.

### Where the time goes now

A command is 1.02 shard requests, 45% of them writes, and about 16 writes share a sync. So no round trip is left to remove.

| Share of the CPU | IMAP | 32 KB delivery |
| --- | --- | --- |
| Java code of the front-end, RPC, Raft and the state machine | 46% | 35% |
| Switching and waking threads, and other kernel time | 20% | 9% |
| RocksDB's reads and memtable inserts | 18% | 15% |
| Socket reads and writes | 11% | 8% |
| The log's writes and syncs | 4% | 5% |
| Flushes and compactions | none in this profile | 14% |
| Compressing bodies | | 7% |
| Compiler and collector | 1% | 8% |

No Java method has more than 1.3% by itself. Sockets, RocksDB and the log are a third of an IMAP command, or 85 of 260 µs:
a roofline of 47,000 commands/s on four cores. The cores were also idle for a fifth of the time, because a command passes
through eight to ten thread hand-offs and the batches move as a convoy. Twice Dovecot needs about 130 µs, and so one thread
per core that runs a session, its RPC and its shard to completion. Blocking sessions on virtual threads cannot be placed
on an event loop with the JDK's public API, so that means rewriting the commands as state machines. It was not attempted.

The final comparison ran at a load average of up to 215 and gave only 7,100 to 10,600 commands/s, level with Dovecot. That
was the machine and no regression: afterwards the same commit served 11,837 and 10,659 beside 11,353 and 9,971 for the
commit profiled above. Old and new code were never timed side by side with all changes, so their sum is not known better
than that. Against Dovecot, the worst IMAP pass went from 0.85 to 0.89, and the worst 32 KB pass from 1.5 to 1.98, the
latter on a faster disk.

## Third round

The servers and the generator had their own cores, but other work on the remaining 24 still moved the unchanged code
between 12,300 and 25,500 commands/s. So several clusters ran on the same four cores, and their generators took turns of
0.5 s (SIGSTOP and SIGCONT). Even then, two identical clusters differed by 7%. The figures are from the second pass, and
CPU times leave out the compiler and flushes. The generator's cores were 72 to 85% idle, so it is no limit.

| Change, against `f30b054` | Commands/s | µs per command | Where |
| --- | --- | --- | --- |
| Reads that the row cache can answer run on the I/O thread. Readers fill the cache too, absent rows included, and it is 8-way associative. | +3% | 176 to 172 | Request pool 19.2 to 13.5, I/O thread 27.6 to 30.0 |
| On top of that: small RPC frames share a buffer, sessions start after all ready sockets are read, `META` has an insert hint | 0% | 172 to 168 | Sessions 28.8 to 26.7 |
| One carrier thread instead of four, and no leak sampling | +15% | 124 to 111 | Sessions 21.0 to 13.7; their switches 0.45 to 0.10. Two carriers were kept, at 0.20. |
| Transparent huge pages for the heap, four pairs | +16%, -3%, +7%, -5% | 3% less on average | Flat. Pass 1 was 1 to 7% cheaper in all four, so it stays, but the gain is within the noise. |
| All of them, and Get instead of MultiGet for one row | +27% | 180 to 143 | Switches 1.80 to 1.29 |
| The same with 24 shards and 1,000 connections | 0% | 342 to 294 | Switches 1.65 to 1.40 |
| The same for 4 KB deliveries, passes 1 to 3 | -22%, +9%, +6% | 714 to 659 in pass 3 | |

Each row but the huge pages is one run. The hint alone gave 31.6, 30.6 and 31.0 µs per verb in `StoreBenchmark`, against
32.0, 33.2 and 30.3.

One server after the other, at load averages of 63 to 98, in commands/s:

| Run | `f30b054` | `44bd01f` | Dovecot | Ratio |
| --- | --- | --- | --- | --- |
| 1 | 12,313 | 13,775 | 8,363 | 1.65 |
| 2 | 14,597 | 21,801 | 11,544 | 1.89 |
| 3 | 17,274 | 17,506 | 11,403 | 1.54 |

Taking turns with Dovecot gave 23,156 against 11,226, a ratio of 2.06. That was one run, with 400 messages per mailbox
against Dovecot's 300. The goal is not shown to be met. The old code's ratio here was 1.26 to 1.51, so much of the rise
from 1.0 belongs to the machine, whose disk was shared too.

On a machine that ran nothing else, alternately, in commands/s of passes 1 to 4:

| Run | `f30b054` | `20751fa` | Dovecot |
| --- | --- | --- | --- |
| 1 | 14,262; 21,859; 21,437; 16,357 | 18,254; 24,943; 24,145; 23,448 | 13,969 |
| 2 | 15,947; 16,979; 17,470; 20,781 | 19,307; 27,073; 25,985; 22,486 | 13,590 |
| 3 | 15,372; 23,463; 18,854; 16,398 | 14,575; 22,678; 25,723; 26,181 | 12,784 |
| Median, without pass 1 | 18,854 | 24,943 | 13,590 |

The round gained 32%, and took the ratio to Dovecot from 1.39 to 1.84. The goal of 2 is missed.

### What did not help

| Change | Result |
| --- | --- |
| `SCHED_BATCH` | +14% on the old code, -2% on the new. It removes the same preemptions as fewer carriers do. |
| Huge pages for `malloc` | -3% |
| Default inlining | -2%, and twice the compile time |
| Two entries in flight instead of up to eight | The log writers save 2% of the CPU time, but a long round trip needs the eight. |
| RPC on the mail event loop | Saves 1%. A burst of TLS handshakes would delay every session's responses. |
| A row cache of 32,768 rows | Saves about 1%, for 12 MiB per replica. |
| An insert hint per mailbox and tag in `STATE` | The leader's inserts fall from 8% to under 6% with 128 mailboxes. With 6,000 they cost more: 30.7, 34.3 and 33.7 µs per verb. |
| Comparing the write buffer's keys by their first 8 bytes | Committed and removed: without it a verb took 29.5, 32.0 and 27.0 µs. |
| The leader writes to RocksDB every 200 ms, as followers do | Not built. Its inserts take 8% against a follower's 1.2%, but mostly because the benchmark sends some 15 verbs to each mailbox in that time. Every snapshot would need an overlay. |

### Where the time goes now

| Share of the CPU samples | | Threads | |
| --- | --- | --- | --- |
| Java code | 45% | Applying, on three replicas | 26% |
| Switching and waking threads | 13% | Storage nodes' I/O | 16% |
| Socket reads and writes | 13% | IMAP sessions | 14% |
| Memtable inserts | 9% | Front-end's mail sockets | 12% |
| The log's writes and syncs | 7% | Log writers | 9% |
| Compiler and collector | 7% | Request pool | 7% |
| RocksDB's reads | 6% | Front-end's RPC | 7% |

The cores are still idle for 14 to 25% of the time, but not in a convoy behind the sync, as the second round guessed. In
one second of `perf` scheduler events, a core was idle for 51% of the time, and for 42 of those 51 points a thread was
runnable behind another on a busy core. So only fewer threads with longer runs would recover that time.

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
