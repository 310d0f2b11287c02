# Figures of release 0.1.0

The manual published these for release 0.1.0. Each section names its commit and method. Links are those of that manual.

## Undo performance

The goal is to undo 500 million verbs in 2 million mailboxes on 40 storage nodes in 60 s, under peak traffic, with a client
p99 of 50 ms. **It takes 53 s, with a p99 of 84 ms.**
No mailbox was wrong and no live command was refused in any run on this page. Benchmarks defines the
workload; serving performance has ordinary service and the comparison with Dovecot.

| Benchmark | Target | Measured | |
| --- | --- | --- | --- |
| Full size | 60 s; 26,000 verbs/s per storage core | 52.6 s; 29,800; one run | Met |
| Client p99 meanwhile | 50 ms | 84 ms, and 47 ms before the undo | Missed |
| Client p99.9; slowest write | 500 ms; 2 s | 161 ms; 349 ms | Met |
| One of five storage nodes killed | 1.5 times the undo time | 1.05 to 1.24 times; p99.9 of 469 to 502 ms | Met |
| Rewind | 1 s | 0.46 s on a local cluster, nearly all of it the command's start | Met; about 1.1 s with TLS |
| Cluster size | Undo time within 20% | 13% from 5 to 20 nodes; 31% with 40, on another commit | Missed at 40 nodes |
| A longer window; larger mailboxes | Linear; independent | 4.8 times for 10 times the verbs; 1.1 times for 11 times the messages | Met, but p99 is up to 71 ms |
| Body filter | 540 MB/s per node, or 80% of the disk | 859 to 1,582 MB/s, without reading attachments | Met, but p99 is 47 to 277 ms |
| A very large mailbox, and hot ones | p99 of 50 ms | 31 to 45 ms | Met |

### Machines

Unless a section says otherwise, each node has its own virtual machine with 8 AMD EPYC cores and 32 GiB. A front-end
shares its machine with a load generator. The hosts have other tenants, so machines differ in speed by up to a factor
of 2, and the network is a tunnel that uses the machines' cores, with a round trip of 3 ms or more. There is no TLS.

Storage nodes have 8 shard leaders each, `storage.memory: 8GiB`, `storage.log_size: 2GiB`, 128 KiB of disk read-ahead and:

```sh
GLIBC_TUNABLES=glibc.malloc.hugetlb=1
MAILREWIND_NODE_JAVA_OPTIONS='-Xms8g -Xmx8g -XX:+UseZGC -XX:SoftMaxHeapSize=3g -XX:+AlwaysPreTouch'
```

No machine was selected or left out. Unless a section names another commit, it measured `20751fa`, the code of release 0.1.0.
**Clusters of more than five nodes ran only earlier commits.** Those give the last nodes to finish a third of the present
commit budget, and `64d74cc` also runs the undo workers at a lower priority.

### The full size

The history is loaded through the front-ends' verb API, and passes through the replicated log. **Bodies average 200
bytes**, to fit the disks; headers average 2,250. Live traffic is 30,000 IMAP commands and 8,000 deliveries per second,
over real IMAP and SMTP, with 15,000 IMAP connections.

```sh
# On load machine I of N:
common="--cluster client.yaml --record record.bin --verb-api --secret-file cluster.secret --partition $I/$N"
mailrewind bench undo $common --phase load --verbs 500000000 --mailboxes 2000000 --concurrency 6000
mailrewind bench undo $common --phase undo --imap-rate 30000 --delivery-rate 8000 --warmup-seconds 30 --output result$I.json
```

Forty storage nodes and 16 load machines, running `531fea4`, in one run.

| Verbs | Seconds | p50, ms | p99, ms | p99.9, ms | Slowest write, ms | p99 before, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 502,063,224 | 52.6 | 17 | 84 | 161 | 349 | 47 |

Replay took 16 s and the commit 36 s. All 2 million mailboxes were verified. Loading took 13 minutes; it saturates the
nodes, and the loader retried requests. During the undo, `undo status` ran in a loop on one load machine.

![Client latency and undo progress](undo-latency-0.1.0.svg)

#### Where the time goes

Replay takes about 3.5 µs of CPU time per verb on these machines, of the cores that live traffic leaves; live traffic takes
a quarter of a node. journal/design/replay-cost.md has each stage beside its limit, and
journal/design/cutover-cost.md those of the commit. The commit takes about two thirds of the undo
because it is paced: at full speed it was three times as fast, at four times the p99.

An undo multiplies the clients' p99 by up to about 2, and neither a lower priority nor a slower commit changed that on five
nodes (runs and profile). So 50 ms needs a cluster whose
p99 is about 25 ms without an undo.

### Cluster size

Each node has 12.5 million verbs, 50,000 mailboxes and a fortieth of the peak traffic. Each cluster undid its window three
times, alternating between the filters, after 45, 15 and 15 s of warm-up.

| Commit | Storage nodes | Load machines | Seconds | p99, ms | p99.9, ms | p99 before, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `20751fa` | 5 | 2 | 35.5, 32.8, 34.2 | **65**, 36, 36 | 127, 92, 59 | 34, 28, 31 |
| `64d74cc` | 5 | 2 | 45.3, 38.9, 43.9 | 39, 36, 39 | 96, 106, 84 | 20, 18, 29 |
| `64d74cc` | 10 | 4 | 42.1, 35.7, 39.8 | 49, **51**, 39 | 95, 118, 73 | 48, 38, 30 |
| `64d74cc` | 20 | 8 | 40.2, 41.2, 38.1 | **52**, **59**, 43 | 118, 96, 63 | 30, 40, 34 |

Each row had its own machines. The first is 44,200 to 48,100 verbs/s per storage core. The 13% above compares the first
undos of `64d74cc`.

The coordinator is not the limit. With 400 simulated nodes and 3,200 shards, its thread is 10% to 13% busy during an undo.
The next limit is that each change of placement sends the whole topology to every node; by extrapolation that fills
10 Gbit/s at about 2,100 nodes (method and figures).

### A node killed during the undo

The cluster of the first row above then undid its window three more times, each time losing one node to SIGKILL. The node
was restarted and had its leaders back before the next undo. The ratio is to the median of that row, 34.2 s.

| Killed after | Seconds | Ratio | p99, ms | p99.9, ms | Slowest write, ms |
| --- | --- | --- | --- | --- | --- |
| 8 s; it also led the coordinator | 42.3 | 1.24 | 28 | 469 | 772 |
| 14 s | 36.6 | 1.07 | 42 | 496 | 792 |
| 20 s | 36.0 | 1.05 | 47 | 502 | 868 |

A fifth of the clients wait for the election here, which sets p99.9. On 40 nodes, `5ecc905` took 1.08 times as long with a
killed node, at a p99.9 of 172 ms.

### Window and mailbox size

Five storage nodes running `64d74cc` and 10,000 mailboxes, in the same heap. Each row is a first undo, on machines of its own.

| Options | Verbs | Seconds | p99, ms | p99.9, ms | Slowest write, ms |
| --- | --- | --- | --- | --- | --- |
| `--verbs 2500000`; latencies of one load machine | 2,647,952 | 5.0 | 41 | 52 | 57 |
| `--verbs 25000000` | 25,191,398 | 23.7 | **67** | 109 | 202 |

Two more undos of the long window took 16.2 and 17.4 s, with a p99 of 62 and 54 ms. For mailbox size, `20751fa` ran
`bench undo --verbs 1000000 --verb-api` once each way on one idle 32-core machine: 1.72 s at a p99 of 50 ms, and 1.85 s at
71 ms with 11 times the messages (`--preexisting-messages 360`).

### Against the baseline

`bench undo --verbs 4000000 --verb-api`, with default JVM options on one otherwise idle 32-core machine, alternately. Each
commit ran its own generator.

| Commit | Seconds | p99, ms |
| --- | --- | --- |
| `ff0d054`, the baseline | 5.92, 5.44, 6.18 | 192, 216, 211 |
| `20751fa`, two runs only | 2.83, 3.15 | 62, 62 |

On five separate nodes at the full load per node, the baseline, which does not pace its commit,
took about as long as the five-node runs above, at six times their p99, in one run on other machines.

### Body filter

Three storage nodes and one load machine. The virtual disk reads 3.1 to 3.7 GB/s (`dd iflag=direct`), probably from the
host's cache.

```sh
common="--cluster client.yaml --record record.bin --verb-api --secret-file cluster.secret"
mailrewind bench undo $common --phase load --verbs 900000 --passes 50 --body-filter --body-bytes 72750
# Drop the storage nodes' page cache a few seconds before each undo.
mailrewind bench undo $common --phase undo --imap-rate 2250 --delivery-rate 600 --warmup-seconds 14
```

The rate is the window's deliveries, at 75 KB each, divided by three nodes and by the whole `undo run`.

| Deliveries | Undo, s | Mail per node, MB/s | Client p99, ms | p99 before, ms | Slowest write, ms |
| --- | --- | --- | --- | --- | --- |
| 190,079 | 5.5 | 859 | **277** | 272 | 416 |
| 202,619 | 4.2 | 1,198 | **61** | 43 | 120 |
| 214,224 | 5.0 | 1,078 | **50.4** | 29 | 92 |
| 226,501 | 3.6 | 1,582 | 47 | 33 | 97 |

**The filter searches `:text`, so it does not read the attachments, which are 70% of these bytes.** Mail that is all text,
or a `:raw` test, costs more: `64d74cc`, which read every byte, reached 397 to 609 MB/s. The first undo's
p99 was as high before it, 14 s after the front-end's first traffic. The window is what the machines' disks fit. With 8 MiB
of read-ahead, an earlier build delayed writes by up to 3.4 s.
journal/design/body-segments.md compares BlobDB with append-only segments.

### A very large mailbox and two hot ones

Three storage nodes and one load machine. One mailbox has 1,000,000 messages, of which the undo moves 200,000, and gets 200
commands/s. Two others take 20% of the traffic. The three undos alternate between the filters.

```sh
mailrewind bench undo $common --phase load --verbs 3000000 --large-mailbox-messages 1000000 --large-mailbox-changes 200000
mailrewind bench undo $common --phase undo --imap-rate 2250 --delivery-rate 600 \
  --hot-percent 20 --large-mailbox-rate 200 --warmup-seconds 45
```

| Clients of | p99, ms | p99.9, ms | Slowest write, ms |
| --- | --- | --- | --- |
| The large mailbox | 42, 38, 40 | 59, 63, 70 | 71, 69, 79 |
| The two hot mailboxes | 45, 38, 41 | 68, 62, 67 | 82, 77, 79 |
| The other 11,997 mailboxes | 34, 34, 31 | 48, 57, 44 | 59, 89, 78 |
| All, before the undo | 26, 30, 32 | 31, 35, 42 | 32, 36, 47 |

The undos took 29.8, 26.5 and 28.2 s; the later two had 15 s of warm-up. The mailboxes that share a shard with the three
are not reported separately.

## Serving

The following sections were measured on release 0.1.0, on a 32-core AMD EPYC virtual machine, and the repair with one shard.

### Idle connections

**100,000 sockets on one front-end were not measured,** because the machine allowed 20,000 open files per process. The second
and third rows each cover a part of that case.

```sh
bin/mailrewind bench serve idle --connections 19000 --mailboxes 19000    # first row
bench/idle-frontends                                                     # second row
```

Benchmarks has the third row's command. The figures are the growth of the
proportional set size per connection in IDLE, without TLS or the kernel's socket buffers:

| Server | Connections | KiB each, in three runs |
| --- | --- | --- |
| One front-end | 19,000 over TCP | 13.6; 15.7; 14.8 |
| Six front-ends of one cluster (the largest figure) | 100,002 over TCP, 16,667 each | 13.6; 11.5; 14.4 |
| One front-end's IMAP service, together with its clients | 100,000 in-process, **without sockets** | 11.8; 12.1; 12.2 |
| Dovecot, without hibernation | 2,000 over TCP | 545; 545; 545 |

Mailrewind ran with 2 GiB heaps. All its processes shared six cores, at a load average of 25 to 85. The figures
include uncollected garbage, so a larger heap can raise them. The folders were empty; a fragmented one of 11,000 messages adds 8 KB.

The 100,000 in-process sessions were on 50,000 mailboxes. None ended or was told a wrong message count.

| 100,000 sessions without sockets | Three runs |
| --- | --- |
| Seconds to log in, select and idle, with a cheap password hash | 14.3; 14.9; 14.9 |
| Live heap per session, KiB | 5.55 on the front-end and 0.78 on the storage nodes, in each run |
| Without mail for 2 minutes, which is one keep-alive per session: the front-end's cores | 0.20; 0.20; 0.18 |
| The three storage nodes' cores in that time, for all their work | 0.45; 0.44; 0.40 |
| With two of the three storage nodes killed: the front-end's cores | 0.46; 0.46; 0.29 |
| The front-end's whole resident memory at the end of that outage, MiB | 1,650; 1,643; 1,611 |

Milliseconds from the start of a delivery, at 200 deliveries/s for 10 s:

| Cluster | p99 to the 250 reply | p99 to `EXISTS` | Slowest `EXISTS` |
| --- | --- | --- | --- |
| First deliveries after a start | 535; 664; 418 | 558; 660; 440 | 771 |
| Healthy | 37; 26; 19 | 41; 30; 23 | 52 |
| From the kill of a storage node | 268; 239; 268 | 460; 433; 370 | 775 |
| After the restart of two killed nodes | 433; 252; 255 | 2,145; 1,155; 861 | 3,227 |

After a failure, a front-end moves about 40,000 idle sessions per second at most to the new leaders
(journal).

### Repairing an incident

The incident has 1 million verbs in 4,000 mailboxes. Mailrewind runs `undo run` under 750 IMAP commands/s and 200
deliveries/s, as the first undo after a start, which includes compiling the replay code. Dovecot has no undo, so it
executes the window's verbs again over LMTP and IMAP, with no other load.

| Repair | Verbs/s | Seconds | Ratio to Dovecot's best | Clients' p99 |
| --- | --- | --- | --- | --- |
| `undo run`, run 1 | 143,300 | 7.05 | 27.3 | 38 ms |
| `undo run`, run 2 | 156,600 | 6.45 | 29.8 | 43 ms |
| Dovecot without fsync, run 1 | 5,081 | 197 | | |
| Dovecot without fsync, run 2 | 5,172 | 194 | | |
| Dovecot without fsync, run 3 | 5,256 | 190 | | |

`undo run` ran only twice. Dovecot with fsync ran only on a busy machine, once: 2,714 verbs/s, against 3,450 and 3,771
without.

`sieve-filter` went through the 77,566 messages in INBOX and Junk in 22.8 s, in one run without fsync. It is not a repair: it
restores no discarded mail, and it overrides the users' own moves.

### Commands by mailbox size

```sh
bin/mailrewind bench commands
```

Median milliseconds of up to 200 repetitions, with 24 shards, one client and bodies of 200 bytes on average. A command that
takes over a second ran once. The output also has each of the commands that share a row here.

The figures are from one run on eight cores of the same machine, **at a load average of 57 to 85**. They
show what grows with a mailbox, and overstate every time. Differences below a factor of 2 are noise.

| IMAP command | 100 messages | 10,000 | 1 million |
| --- | --- | --- | --- |
| CAPABILITY, ID, NAMESPACE, ENABLE, UNSELECT, SETQUOTA, which is refused (slowest) | 0.4 | 0.3 | 0.3 |
| Connect, LOGIN or AUTHENTICATE with a cached password check, LOGOUT (slowest) | 3.0 | 2.4 | 2.1 |
| NOOP | 0.8 | 0.7 | 0.6 |
| STATUS | 1.1 | 0.8 | 0.7 |
| CHECK, IDLE, GETQUOTA, GETQUOTAROOT, LIST, LSUB (slowest) | 1.7 | 1.3 | 1.2 |
| SELECT, EXAMINE, SELECT with QRESYNC (slowest) | 1.0 | 1.7 | 2.8 |
| CREATE, SUBSCRIBE, UNSUBSCRIBE, CLOSE, RENAME or DELETE of an empty folder (slowest) | 2.8 | 2.4 | 2.1 |
| RENAME of a full folder | 2.9 | 3.0 | 5.2 |
| FETCH or SEARCH of one message (slowest) | 1.6 | 1.2 | 1.0 |
| FETCH of the newest 50 envelopes | 2.3 | 2.5 | 1.5 |
| FETCH 1:* CHANGEDSINCE, with one change | 1.5 | 1.5 | 1.5 |
| STORE, MOVE or EXPUNGE of one message (slowest) | 3.0 | 2.5 | 3.9 |
| APPEND or COPY of one message to the selected folder (slowest) | 5.4 | 4.3 | 3.9 |
| SEARCH ALL, UNSEEN or DELETED, for a count (slowest) | 1.2 | 1.5 | 27 |
| SEARCH FLAGGED, or UNSEEN for the UIDs of every message (slowest) | 2.0 | 11 | 938 |
| SEARCH SUBJECT | 2.3 | 38 | 3,150 |
| SEARCH BODY | 3.0 | 92 | 6,800 |
| FETCH 1:* FLAGS, the first time | 4.3 | 69 | 6,010 |
| FETCH 1:* FLAGS, again | 1.7 | 22 | 775 |
| STORE 1:* | 4.8 | 175 | 16,300 |
| COPY 1:* | 4.8 | 141 | 15,500 |
| DELETE of a full folder | 3.9 | 138 | 15,300 |

A CLI command's time includes the start of its JVM, which is nearly all of `undo status`. The undo commands have a window
of one or two verbs. The mailbox's history holds its deliveries and the IMAP commands above.

| CLI command | 100 messages | 10,000 | 1 million |
| --- | --- | --- | --- |
| `undo status` | 317 | 296 | 318 |
| `undo rewind` | 353 | 360 | 310 |
| `undo repair`, `replay`, `report`, `commit`, `verify`, `pause`, `resume`, `abort`, `list` (slowest) | 357 | 326 | 333 |
| `undo run` | 686 | 408 | 307 |
| `undo inspect` | 372 | 365 | 1,370 |
| `mailbox list`, `show`, `set-quota`, `delete`, `import` of one email (slowest) | 514 | 465 | 449 |
| `mailbox set-password`, which hashes the password | 919 | 889 | 943 |
| `mailbox purge`, with no match | 370 | 391 | 1,080 |
| `message trace --recipient` | 892 | 531 | 6,630 |
| `mailbox history` | 723 | 767 | 14,000 |
| `mailbox export` | 703 | 5,860 | 100,000 |

The other commands name no existing mailbox. They ran with all of the mail above in the cluster, except STARTTLS.

| Command | ms |
| --- | --- |
| Connect, STARTTLS with a full handshake, LOGOUT, on an empty cluster | 19 |
| `alias add`, `list`, `remove`; `filter set`, `list`, `show`; `snapshot create`, `list`; `operation list`; `audit list` (slowest) | 318 |
| `mailbox create`, one mailbox | 284 |
| `filter test`, on every delivery | 6,600 |
| `cluster force-recover`, with nothing to recover | 323 |
| `cluster status`, `stop-node`, `remove-node` (slowest) | 1,130 |
| `cluster start-node`, `add-node`, `down` (slowest) | 2,870 |
| `cluster up`, after `down` | 5,520 |
| `cluster restart` | 17,000 |
| `cluster drain-node` | 29,300 |

Why some commands grow with the mailbox:

| Command | Cost |
| --- | --- |
| SEARCH | `\Seen` and `\Deleted` come from bitmaps. Any other key reads each candidate's row, and so does returning its UID. A text search has no index. |
| First FETCH; STORE, COPY or DELETE of a whole folder | One verb per 500 messages, between which the shard serves its other clients. A FETCH logs that each message was shown. Marking it read is cheaper. |
| `undo inspect` | One scan of the mailbox's message rows. |
| `message trace` | One pass over the history finds the newest matches, and one from the oldest of those on describes them. `--since` shortens both. |
| `mailbox history` | It prints every retained verb, in constant memory. |
| `mailbox export` | It creates and renames one file per message, and syncs them in groups. |

On a cluster with TLS, a CLI command takes about twice as long to start. The journal
has what each optimization gained, and its effect on other clients.

### What history costs

One replica's files after `bench re-execute --verbs 1000000` on one shard and a clean stop. The 1,000,830 verbs
include 201,547 deliveries of 2,450 bytes on average.

| Data | Bytes per verb, compressed |
| --- | --- |
| History | 53 |
| Live state, duplicate records and replies | 27 |
| Mail, with what is kept only for an undo | 221 |

The generator's senders and flags repeat, so real history compresses less.

While `bench undo --verbs 1000000 --phase load` loaded the same mix into a default local cluster, the disk under all three
replicas wrote 6.2 GB (`/proc/diskstats`), and 0.3 GB more at the clean stop. The 6.2 GB are 2.1 KB per verb and replica for
the log, the flushes and the compactions: a write amplification of 4.2 per replica over the delivered bytes. It will be
higher in a store with more levels. This is one run.

## Store

The figures are from `20751fa`, on three cores of a 32-core AMD EPYC VM. Other work kept it at a load average of 30 to 75,
so the times are upper bounds.

`verbs` applies 900,000 single-message verbs to 6,000 mailboxes, 8 per entry. The table gives the apply thread's CPU time
in the worst of three runs, without flushes and compactions.

| Verb | µs | Rows written, besides the reply |
| --- | --- | --- |
| `Deliver`, 4 KB | 48 | 11 |
| `Fetch` | 24 | 3 |
| `SetFlags` | 25 | 4 |
| `Move` | 33 | 7 |
| `Expunge` | 32 | 7 |

After a flush, a verb takes 39 bytes in `HISTORY`, 13 in `STATE` and 1 in `META`. The benchmark's senders and flags
repeat, so real history compresses less.

With 1 million messages in one folder (one run, median elapsed time):

| Operation | Time |
| --- | --- |
| STATUS; NOOP that reports one change | 8 µs; 9 µs |
| STORE on one message | 110 µs |
| SELECT | 0.9 ms |
| STORE `\Deleted` and EXPUNGE of one message | 1.3 ms |

## Replication

CPU time of all three replicas together, with 24 groups, after warm-up. The ranges cover three runs of `20751fa` on six
cores, at a load average near 60.

| Load | CPU time for each |
| --- | --- |
| 3,000 entries/s of 200 bytes | 714 to 775 µs |
| 9,000 entries/s | 325 to 347 µs |
| 45,000 entries/s | 91 to 96 µs |
| 30,000 read barriers/s | 92 to 102 µs |

The cost is mostly system calls and context switches per round, so it falls as entries share rounds. An idle node with 24
groups uses 5 to 6% of a core.

## Filters

| Script | Email | Per core |
| --- | --- | --- |
| 20 header rules, all evaluated | 2.8 KB of headers | 5.7–6.3 µs |
| 20 body phrases | 75 KB of text: 8bit / base64 / quoted-printable / HTML | 1915 / 714 / 568 / 238 MB/s |
| 20 body phrases and a 3-byte key | The same | 558 / 384 / 316 / 216 MB/s |
| 1000 body phrases | The same | 1023 / 513 / 451 / 210 MB/s |

These are in-memory figures for generated mail in which no body key occurs, from three runs of `20751fa` on a 32-core AMD
EPYC VM at a load average of 58 to 82. Rates count encoded bytes and are those of the slowest run.

## Soak test

The run is of `20751fa`, on 6 cores of an AMD EPYC virtual machine that other
work was loading.

A cell is the maximum over the three storage nodes in ten minutes. The resident set includes the whole 1 GiB heap.

| Quantity | 0–10 min | 10–20 | 20–30 | 30–40 | 40–50 | 50–60 |
| --- | --- | --- | --- | --- | --- | --- |
| Live heap, MiB | 79 | 86 | 87 | 87 | 87 | 87 |
| Resident set, MiB | 1,603 | 1,712 | 1,742 | 1,718 | 1,713 | 1,778 |
| File descriptors | 699 | 829 | 863 | 871 | 853 | 865 |
| Disk, MiB | 1,150 | 1,833 | 1,909 | 1,884 | 1,895 | 1,907 |

The 12 undos left no wrong mailbox, refused no command and closed no connection. A front-end stayed under 15 MiB of live
heap, 320 file descriptors and 1,200 MiB resident.

- The Raft log reaches its limit after 13 minutes, and then takes 1,056 MiB.
- The resident set levels off last. Its ten-minute means from minute 20 are 1,667, 1,674, 1,681 and 1,713 MiB, and it can
  grow until `storage.memory` is used. That is 512 MiB in a local cluster, and 2 GiB elsewhere; with
  `--set storage.memory=2GiB`, `531fea4` reached 2,381 MiB in the same test.
- The test's live data is not quite constant: it keeps every mailbox, and duplicate records last 7 days.
