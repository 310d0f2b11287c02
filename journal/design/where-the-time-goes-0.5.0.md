# Where the time goes at full size, after the speed work of 0.5.0

## The release candidate

Commit 3d2dfec82 against release 0.4.0, on the same 56 machines, by [the earlier method](#after-the-speed-work): one load and one run of each case per build, 0.4.0 first. It took 620 core-hours.
Each storage node had its own CPU cgroup. [Undo performance](../../docs/reference/performance.md#the-full-size) has the times and latencies. Later commits change imports, the backup, rescores and recoveries, which this run does not use.

The first undo took **12.0 s, against a limit of about 2.5 s.** Its work is 31 core-seconds per node.

| | Replay | Commit | Before the undo |
| --- | --- | --- | --- |
| First; half; 90%; last node, s | 3.1; 3.6; 4.0; 4.3 | 2.5; 3.8; 5.6; 6.7 | |
| **Mean cores of 8, up to the 90%** | | | |
| Computing, in the node's process | 4.85 | 4.10 | 1.25 |
| – undo workers | 2.99 | 0.99 | 0 |
| – apply threads | 0.36 | 1.53 | 0.33 |
| Outside the process: mostly the virtual network | 0.82 | 0.87 | 0.82 |
| Idle while waiting for the disk | 0.09 | 0.13 | 0.18 |
| Taken by other tenants | 0.67 | 0.76 | 0.96 |
| Idle | 1.52 | 2.05 | 4.67 |
| Sent; read; written, MB/s | 2.7; 9; 11 | 44; 2; 73 | 2.1; 2; 18 |
| Workers; apply threads that wait in the run queue | 5.0; 0.2 | 4.0; 1.9 | 0; 0.1 |

A client's request took 14 ms, and the slowest 1% over 205 ms; before the undo, 8 and 110 ms. The replay's last two nodes had lost 1.3 and 3.4 cores to other tenants. The commit's last two had lost 2.6 and 3.3, and the one before them led 16 shards.

| Undo | Replay: half; 90%; last, s | Commit: half; 90%; last, s |
| --- | --- | --- |
| 2, peak | 3.6; 3.9; 4.1 | 4.0; 4.8; 5.6 |
| 3, twice the peak | 4.8; 5.3; 5.6 | 4.5; 6.6; 7.6 |
| 4, four nodes on half their cores | 4.4; 4.9; 5.1 | 4.1; 5.2; 5.3 |
| 5, a zone is killed | 4.7; 5.4; 5.6 | 6.0; 8.1; 8.3 |

| Target | Result |
| --- | --- |
| Twice as fast at peak traffic | Met in this series: 2.25 times, and 2.4 to 4.1 in the later undos. **The gain over the earlier series' 1.76 is not the build's:** the candidate took 12.0 s against 10.7, and 0.4.0 was slower on these hosts. Its first undo had a stall of 4.5 s, which was not traced. |
| A tail of at most 15%, also with slow nodes | Met in all five replays and four commits. **Missed in the first commit: 16%.** |
| A killed zone costs at most 1.5 times; twice the peak 1.7 times | Met: 1.27 and 1.17 against the first undo, and 1.46 and 1.34 against the second. |
| Client p99 no worse | **Missed.** It was 1.4 to 2.2 times that before. 0.4.0 had 0.7 to 2.6, with stalls in two of its warm-ups. |
| A handful of slow verdicts and leader changes | **Missed.** 35 verdicts in the series, about 570 changes in the load, and about 110 in each undo. In the load, replicas on five nodes restarted 55 times for a hanging sync. |
| A delivery's CPU time of 0.3.0 | See [one machine](one-machine-0.5.0.md). The loads took 1,202 s, and 1,197 s for 0.4.0. |

[What stood in the way](#what-stands-in-the-way) still does: unfinished nodes idle about one core, apply threads wait 1.9 cores in the run queue during the commit, and the last nodes are those that lose cores or take over shards.

A sixth undo followed the failover trials, with three nodes down, and took 12.9 s. A restart of all nodes (full-2) was not repeated. The check reported [one difference, which was the record's](../bugs/benchmark-record-keeps-deleted-flag.md).

## After the speed work

Commit fc21ce9a against release 0.4.0. [The questions and the smaller series](undo-speed-0.5.0.md) came first; [the earlier table](where-the-time-goes-0.4.0.md) has the method.
Both builds ran on the same 56 machines, each with its own load and its own recommended JVM options. **They did not alternate,** because a disk holds one build's data: 0.4.0 ran first, and
each row is one run. Other tenants took 0.95 to 1.3 cores before the undos of 0.4.0, and 1.1 to 1.4 before the others. Both series together took about 540 core-hours.

| Undo | Seconds | 0.4.0 | Client p99 (before), ms | 0.4.0 | Slowest write, ms | 0.4.0 |
| --- | --- | --- | --- | --- | --- | --- |
| 1: peak traffic | 10.7 | 18.9 | 231 (97) | 114 (69) | 1,102 | 579 |
| 2: peak traffic | 12.2 | 27.1 | 170 (117) | 107 (57) | 962 | 403 |
| 3: twice the peak | 14.8 | 31.4 | 262 (157) | 133 (103) | 1,209 | 733 |
| 4: four nodes have half their cores | 11.3 | 32.6 | 167 (122) | 156 (77) | 601 | 564 |
| 5: a zone is killed in the commit | 17.2 | 48.2 | 317 (94) | 132 (126) | 2,498 | 1,051 |

No mailbox was wrong in any of the ten undos, and `undo verify` passed after each of the new build's five.

### The first undo

It took **10.7 s, against a limit of about 2.5 s;** 0.4.0 took 18.9 s. The limit is the earlier table's estimate: 6.1 core-seconds per node on the 4.2 idle cores, and 1.1 s for the command and
coordination. The work is now 32 core-seconds per node, against 49.

| | Replay | Commit | Before the undo |
| --- | --- | --- | --- |
| First; half; 90%; last node, s | 3.7; 3.9; 4.4; 4.7 | 3.5; 4.6; 5.1; 5.3 | |
| The same for 0.4.0 | 4.1; 6.5; 8.5; 10.0 | 3.2; 6.0; 7.8; 8.0 | |
| **Mean cores of 8, up to the 90%** | | | |
| Computing, in the node's process | 4.72 | 4.54 | 1.44 |
| – undo workers | 2.83 | 1.16 | 0 |
| – apply threads | 0.38 | 1.66 | 0.38 |
| – collector and compiler | 0.59 | 0.60 | |
| Outside the process: mostly the virtual network | 0.76 | 0.80 | 0.92 |
| Idle while waiting for the disk | 0.12 | 0.14 | 0.20 |
| Taken by other tenants | 0.85 | 0.87 | 1.19 |
| Idle | 1.49 | 1.56 | 4.15 |
| Sent; read; written, MB/s | 2.6; 13; 11 | 50; 2; 77 | 2.2; 1; 22 |
| Workers; apply threads that wait in the run queue | 5.5; 0.3 | 5.0; 2.0 | 0; 0.1 |

A client's request took 26 ms, and the slowest 1% over 231 ms; before the undo, 12 and 97 ms.

- **Unit costs.** A verb costs 1.0 µs of workers. A changed mailbox costs 128 µs to build, which includes 21 million verbs that were replayed again, and 52 µs on each replica.
- **Missing segments** are not a cause: 0.03% of the verbs had none.
- **Why the last were last.** In the replay, the last two had each lost 4.1 cores. In the commit, the last four led 9 to 13 shards.

### The tails

| Undo | Replay: half; 90%; last, s | Commit: half; 90%; last, s | 0.4.0: replay; commit, 90% to last | The last in the commit |
| --- | --- | --- | --- | --- |
| 2, peak | 4.0; 4.2; 4.7 | 4.2; 4.7; 6.7 | 5.8; 1.7 | Two nodes that lost 2.0 and 3.9 cores, and still led 8 shards |
| 3, twice the peak | 5.2; 5.6; 5.9 | 5.0; 5.6; 8.0 | 6.0; 1.6 | Two nodes that lost 3.6 cores, and led 9 |
| 4, four nodes on half their cores | 4.5; 5.0; 5.2 | 4.5; 5.1; 5.7 | 4.8; 6.3 | |
| 5, a zone is killed | 4.7; 5.0; 5.0 | 6.0; 10.2; 11.6 | 4.2; 9.8 | Nodes that led 13, 14 and at one time 20 shards. The commit replayed 97 million verbs again. |

### Against the targets

| Target | Result |
| --- | --- |
| Twice as fast at peak traffic | **Missed for a first undo: 1.76 times.** The four later ones took 2.1 to 2.9 times less. |
| A tail of at most 15%, also with slow nodes | Met in all five replays and in three commits, the slow nodes' among them. **Missed in two commits: 30%.** |
| A killed zone costs at most 1.5 times | **Missed against the first undo (1.60),** which is how the target was set; 1.40 against the second. |
| Twice the peak costs at most 1.7 times | Met: 1.38 against the first undo. |
| Client p99 no worse | **Missed.** It was 1.4 to 2.4 times that before, against 1.3 to 2.0, and higher in milliseconds in every undo. With the killed zone it was 3.4 against 1.05 ([zone-stall](../bugs/zone-stall.md)). |
| A handful of slow verdicts and leader changes | **Missed.** 30 verdicts against 93, and 363 changes in the load against 820. An undo's commit now adds about 90. |
| A delivery's CPU time of 0.3.0 | Not shown ([profile](idle-workers.md)). **The load took 1,201 s against 995 s,** with three times the retries; whether the build or the hosts caused that is unknown. |

### What stands in the way

1. **The machines are busy.** In both phases unfinished nodes idle about 1 core, so little is left to gain by coordination. 5 s needs about 15 core-seconds.
2. **The commit's rows.** Applying takes 6.8 core-seconds per node, and RocksDB's inserts of about 36 rows per mailbox are half of that ([profile](commit-cost-0.5.0.md)). Only packed rows, a new layout, would cut it.
   Apply threads run at the clients' priority and wait 2.0 cores in the run queue, which is the likely cause of the p99: on five nodes it rose only in the commit.
3. **The replay** is at 4.5 times its roofline, with a [flat profile](replay-per-verb-0.5.0.md).
4. **A leader that loses cores during a 5 s commit** is not relieved in time, and nobody else can apply its log.
5. Cutovers are not prepared at the barrier: [finished nodes replay for their peers](undo-work-distribution.md) instead.

The realistic and the body incident were timed only in the single-shard benchmark, on a shared machine.
