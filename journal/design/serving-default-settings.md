# Serving cost with default settings

## Problem

The [earlier comparison](serving-speed.md) used one shard, 128 connections and a mix with 45% writes, and gave 4.1 and 1.6 times
Dovecot. An independent generator with the default 24 shards, 32 outstanding requests and 80% reads got 0.55 times Dovecot's
IMAP commands. `bench serve reads` follows the description of that mix; the shares within it are our choice. The goal is twice
Dovecot, and it is missed by far.

## Roofline

All figures are from 8-core AMD EPYC Firecracker VMs that ran nothing else, with the servers on four cores. Dovecot serves
17,000 commands/s there, so the goal allows 118 µs of CPU per command over four processes. With 8 outstanding it allows 235 µs of
latency, for a quorum round on every command and two synced logs on up to 35% of them. Mailrewind takes about 1,100 µs of CPU, of
which the kernel alone has 30%. So even free Java code would miss the goal.

| Threads, at 32 outstanding | Reads | 4 KB deliveries |
| --- | --- | --- |
| Storage nodes' I/O | 25% | 20% |
| Request pool | 20% | 14% |
| Applying, on three replicas | 14% | 24% |
| Front-end | 20% | 14% |
| Log writers | 9% | 9% |
| Comparing replicas | 1.1% | 1.2% |

The profile is flat, and everything in it is slow: parsing one small request takes 13 µs. The likely cause is cold CPU caches,
because four JVMs take turns on each core for one request at a time; there were no hardware counters to confirm it. Two results
agree with that. Pinning each process to one core gains 12 to 41% (four pairs), and 128 outstanding deliveries cost half as much
each as 32. `MemoryBudget` has 0.2% of the samples, and the login check none.

## Each change by itself

Successive runs differ by up to 30%: in three pairs of 0.1.0 and this release, whichever ran second was faster once
warm. So a temporary build switched one feature in all processes every 120 or 300 ms, in shuffled order, for two minutes. Each
interval was compared with its neighbours. The standard error is about 2 points.

| Feature | Gain in reads | Gain in deliveries | Decision |
| --- | --- | --- | --- |
| The unknown-field check scans bytes instead of using reflection. No check at all gains nothing more. | | 4.7% | New |
| The replies to MAIL, RCPT and DATA share a packet | | 4.1% | New |
| `RowCache` | 5.3% | 2.0% | Kept |
| `BatchEncoder` | 0.5% | -1.7% | Kept: in batches of 600 small rows, as a cutover writes them, a row takes 650 instead of 880 ns |
| `CachedRows`: reads from the row cache on the I/O thread | -1.9%; -2.5% with 4 outstanding | | Deleted |
| The same, also from memtables and the block cache ([patch](../patches/nonblocking-reads.patch)) | -0.1%; 0.2% with 4 outstanding | 1.2% | Dropped |
| A body's first fetch skips the quorum round before its log entry (same patch) | -0.2% | | Dropped |
| The filter runs on the I/O thread | | 7.3%, then 2.8% | Dropped: one slow script would delay every heartbeat |
| No `RequestWindow` | 0.4% | -0.6% | The window stays |

The guess was that each hand-off to the request pool costs 5 to 8%. It does not: the I/O thread is the busiest one, and work
that moves there delays Raft's messages.

`PicocliUpgrade` stays. `mailbox list` took 463, 419 and 452 ms with it, and 562, 647 and 589 ms without (means of ten, alternately).

## Against release 0.1.0

Second passes with 32 outstanding, alternately on one VM per workload:

| | 0.1.0 | Now |
| --- | --- | --- |
| IMAP commands/s | 2,352; 5,289; 4,362 | 2,254; 4,769; 4,744 |
| 4 KB deliveries/s | 1,816; 1,528; 2,138 | 1,451; 1,533; 1,338 |
| Deliveries' p99, ms | 40; 47; 35 | 57; 61; 65 |

IMAP is level. Deliveries are a fifth slower by the median, and the cause is not known: the profiles above precede body segments
and replay segments. The IMAP runs still had the recipient turns described below, which act only while the mailboxes are filled.

## Overload by small deliveries

`bench overload deliveries --seconds 12 --body-bytes 8000`, with the servers on four cores:

| Design | Successes, of capacity | Refusals | Light user's p99 |
| --- | --- | --- | --- |
| Unchanged, two runs | 103%; 108% | None; all 4,000 connections are busy | 1,020; 1,147 ms |
| An event loop starts 32 recipients per pass ([patch](../patches/recipient-turns.patch)), one run on another VM | 34% | 9,600/s, p99 362 ms | 510 ms |

The backlog waits in the sockets of the one mail event loop, where nothing orders it. Turns move it to a fair queue, but a
refusal and its RSET probably cost that loop as much as a delivery does, so successes collapse. The patch was dropped. Turns
without refusals were not tried. With the default 1 MB emails on all eight cores, both goals are met: refusals' p99 was 19 ms for
reads and 81 ms for deliveries, the light user's 70 and 106 ms, and successes 90% and 100%.
